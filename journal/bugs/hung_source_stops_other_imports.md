# One hung source stops the fills of all imports (open)

**Found by.** An independent tester (a model).

**Symptom.** While the source of one import hung, none of the 600 files of another, healthy source was filled in 60 s. `status` said `health: ok`.

**Cause,** as read from the source. All sources of a server share one fetch window and 64 threads (`storage/src/backing/imported.rs`). The hung
source's calls never return their permits.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `hung_source_stops_other_imports`.
