# Tens of thousands of mapped files outlasted their leases

**Found by** an independent tester (a model), with a whole cluster on four CPUs.

**Symptom.** A mount with 26,000 mapped files was cut off. Its worker was killed, and 18 of 40 mappings had old bytes for up to 1.1 s after another mount's write. Stores to them were lost.
After a reload with 20,000 files, three to eight workers were killed in a row.

**Cause.** Each file's sweep takes several tasks and threads. They delayed the heartbeat, so the supervisor killed the worker. The cleaner starts a thread for each file, which was too slow as well.

**Fix.** With 256 unfinished sweeps, a few threads drop the pages of all files in a loop, as the cleaner now does. Each sweep counts as a heartbeat. One run of the cut then had no kill and no old byte.
The time still grows with the files, so no bound is proven.

**A wrong guess.** The first version gave each 64 files a thread, and each file its own after 10 ms. It was replaced after a reload had raised the load average to 9,000. But the second version reached 6,600,
and those threads were the cleaner's, as described below. The cut was run only with the first version.

**Test.** `many_files_share_threads_and_blocked_ones_delay_no_other`.

## Open

The reload with 20,000 files is not fixed. In one run no worker was killed, and the slowest load took 13 s. In another, with 40 threads that kept loading, three were killed and loads waited for over 77 s.
The cleaner then had 10,600 threads from about 108 passes, all waiting for the pages of those loads: it starts a pass for each deadline that passes, although the earlier ones still wait.
By the source, the new worker requests the leases of all files with pages at once. That load was not run on an earlier build.

**Test.** The expected failure `reload_with_many_mappings_stalls_loads`.
