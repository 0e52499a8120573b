# A reload ends a job's limit for an open file

**Found by.** An independent tester (a model).

**Symptom.** A thread of a job with `--rate 4M` opened a file and exited. After the mount's SIGHUP, another thread wrote that file at 220 to 250
MiB/s.

**Cause.** `FileRecord` keeps only the opener's thread ID and user (`fuse/src/operations/open.rs`). The next worker looks the
job up by that ID, which no longer exists.

**Fix.** If the opener's thread is gone or belongs to another user, the handle takes the job of its next read or write. That needs no new record, so it also
covers handles of 0.5.0. If the ID now names a thread of another job of the same user, the file still counts for that job.

**Test.** `a_file_whose_opener_has_exited_counts_for_its_job_after_a_reload`.

**Cost.** One read of `/proc` for each handle in a reload.
