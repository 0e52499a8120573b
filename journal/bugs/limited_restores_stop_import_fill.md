# One user's limited restores stop an import's fill (open)

**Found by.** An independent tester (a model).

**Symptom.** During an import, a user ran `restore --detach -W 1K` on 300 files. After 60 s, none of another user's 100 files of 2 bytes was filled.
Without `-W` that took 1 s.

**Cause,** as read from the source. An import has 256 concurrent fills (`controller/src/background/imports.rs`). `fill_file` keeps its slot until the
file no longer needs the source, also if a user has limited that restore.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `limited_restores_stop_import_fill`.
