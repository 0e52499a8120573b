# A repack expands a sparse file of small records (open)

**Found by.** An independent tester (a model).

**Symptom.** Ranks wrote records of 100,000 bytes with holes between them. The automatic repack stored each as three whole copies. A nearly full pool
went from 2,027 to 2,227 MiB, and new files got `ENOSPC`.

**Cause,** as read from the source. `is_loosely_packed` (`planning/src/repack.rs`) assumes that all data ends in full codewords. But the recode
rewrites every shared slice, and `store_data` (`storage/src/recode/mod.rs`) stores a segment under 240 KiB inline. That growth is checked against the
target's margin, and not the pool's headroom.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `repack_expands_sparse_file`.
