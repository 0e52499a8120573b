# A reload ends a job's limit for an open file (open)

**Found by.** An independent tester (a model).

**Symptom.** A thread of a job with `--rate 4M` opened a file and exited. After the mount's SIGHUP, another thread wrote that file at 220 to 250
MiB/s.

**Cause,** as read from the source. `FileRecord` keeps only the opener's thread ID and user (`fuse/src/operations/open.rs`). The next worker looks the
job up by that ID, which no longer exists.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `reload_removes_job_limit`.
