# A reload releases the writes that wait for a rate limit

**Found by.** An independent tester (a model).

**Symptom.** Under `--rate 4M`, a user submitted 24 AIO writes of 16 MiB. With one SIGHUP of the mount, all 384 MiB were stored after 8 s, against 32 MiB without it.

**Cause.** By the source, the handover's `JobRecord` (`client/src/job/state.rs`) has neither rates nor debts, and a user's state has no record. The new worker takes the resent
requests before its first allotment, so `find_limited_account` (`fuse/src/operations/limits.rs`) finds no limit.

**Open.** No fix was tried. The handover could carry the rates and debts of jobs and users.

**Test.** The expected failure `reload_releases_queued_writes`.
