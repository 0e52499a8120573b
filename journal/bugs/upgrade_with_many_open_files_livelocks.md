# With many open files, the supervisor killed worker after worker

**Found by.** An independent tester (a model).

**How it showed.** After one SIGHUP with 10,000 open files, calls took up to 34 s, and about ten workers were killed in 45 s.

**Cause.** A new worker began the update of every open file at once, each with several requests and threads. That delayed its heartbeat past 0.8 s, and the next worker started again.

**Fix.** Such updates wait in a queue, and 16 run at once. A file leaves the queue when a call needs it. One that waits for 250 ms gets an inflated size, as without a lease, so that no read finds an old end. The updates after a loss of all leases are not queued.

**Test.** `own_calls::replacement_with_many_open_files_starts_few_threads_and_restores_every_size`.

**Cost.** A queued file has no lease for longer. Another mount's first change of it can wait for the expiry of the old lease.

**The mount's own calls.** The queue did not bound those: with 600 open files, a new worker had 190 to 330 threads, and the test failed on a loaded machine.
At most 32 such calls now run at once, and one that takes over 100 ms gives up its permit. That left 68 to 121 threads in twelve replacements.
