# One hung source stops the fills of all imports

**Found by.** An independent tester (a model).

**Symptom.** While the source of one import hung, none of the 600 files of another, healthy source was filled in 60 s. `status` said `health: ok`.

**Cause.** All sources of a server share one fetch window and 64 threads (`storage/src/backing/imported.rs`). The hung
source's calls never return their permits.

**Fix.** Each source root has its own window and at most 64 threads. All share 256 threads, and each has two more that no other can take. So 1,024 hung
sources hold at most 2,304 threads.

**Test.** `hung_sources_delay_no_other_and_take_a_bounded_number_of_threads`.

**What remains,** by the source. A source of which only a part hangs, as one storage target of Lustre, still counts as silent as a whole, and stops that
import's other fills. `archive-state` of a file names a hung source, but `status` and `import --status` do not.
