# A job's statistics vanished after a reload of its mount and a change of the leader

**Found by.** An independent tester (a model).

**Symptom.** `job show` said that a job which had written 20 MiB had made no call.

**Cause.** Only the worker and the leader had the counters, both in memory.

**Fix.** The counters and their series are a record in the mount's shared memory, which the next worker continues. Each call updates it, because storing it with each report would lose up to 2 s of calls at every reload.

**Test.** `statistics_survive_the_replacement_of_a_worker_and_of_the_leader` in `crates/system-tests/tests/system/jobs.rs`.

**Cost.** Each call of a Slurm job through a mount encodes a record of about 200 bytes; that was not timed. A worker of 0.5.0 neither writes nor reads that record. A mount that has ended reports to no new leader.
