# New job IDs bypass a user's limit (open)

**Found by.** An independent tester (a model).

**Symptom.** Under `job limit --user 1000 --rate 1M`, short processes that each had another `SLURM_JOB_ID` wrote 3.9 to 5.6 MiB/s. With one job ID
they wrote 0.8 MiB/s.

**Cause,** as read from the source. Each pair of user and job gets a new `JobState` without a limit (`client/src/job/mod.rs`). The limit arrives with
the next report, after up to 100 ms, and the use until then is never charged.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `new_job_ids_bypass_user_limit`.
