# New job IDs bypass a user's limit

**Found by.** An independent tester (a model).

**Symptom.** Under `job limit --user 1000 --rate 1M`, short processes that each had another `SLURM_JOB_ID` wrote 3.9 to 5.6 MiB/s. With one job ID
they wrote 0.8 MiB/s.

**Cause.** Each pair of user and job gets a new `JobState` without a limit (`client/src/job/mod.rs`). The limit arrives with
the next report, after up to 100 ms, and the use until then is never charged.

**Fix.** Until its first allotment, a job uses the buckets of its user's calls outside of jobs. That alone leaves a free call to each job that starts late,
since a call is paid after its start. So a job that becomes idle also charges its unpaid debt to those buckets, and one that starts or resumes waits for them.

**Test.** `consecutive_jobs_share_the_limit_of_their_user`.

**Cost.** A user's debt can count twice: the reproducer's processes get 0.6 MiB/s of 1 MiB/s. A process with the library is a new client, and still has up to 100 ms without a limit.
