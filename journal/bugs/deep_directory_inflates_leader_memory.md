# Deep paths inflated the leader's memory

**Found by.** An independent tester (a model).

**Symptom.** With 1,500 open files below 1,000 nested directories, `client locks` made the leader allocate 739 MiB and then failed.

**Cause.** `GetPaths` limited the number of files to 65,536, and the length of their paths not at all.

**Fix.** A reply has at most 2,048 paths, and shortens each to about its last 4,096 bytes. The commands ask in pages.

**Test.** `a_reply_with_deep_paths_has_a_bounded_size` in `crates/metadata/tests/service/namespace.rs`.

**Cost.** Reports show only the end of a path that exceeds `PATH_MAX`.
