# Many locks on one file stalled all metadata changes

**Found by.** An independent tester (a model).

**Symptom.** While 16,000 ranks took a shared `flock` on one file, an unrelated `mkdir` took 4 to 9 s.

**Cause.** All locks of a file were one row, which each request decoded, scanned and encoded on the one thread that applies commands.

**Fix.** Each lock is a row, indexed by its owner and by its class: its family, its kind and the highest bit of its length. A request scans only the classes that can conflict, and only near its range. A term's first command moves the rows of earlier versions, and so does each command of an earlier version's log for its file.

Batching the requests of a file would have kept the format, but also the quadratic cost.

**Test.** `a_lock_request_does_not_read_the_unrelated_locks_of_its_file` in `crates/metadata/src/state/tests.rs`. `the_index_matches_a_list_of_locks_that_an_earlier_version_has_begun` compares 10,000 random requests with the old algorithm.

**Cost.** A lock on an otherwise unlocked file writes four rows instead of one.
