# The supervisor keeps replacing slow workers

**Found by.** The project, [on emulated kernels](../stock-kernels.md#the-four-failures).

**Symptom.** With a file open for reading, the supervisor replaced at least 11 workers in 11 s, and calls waited.

**Cause.** Once the page lease has ended, 300 ms of silence replace a worker, even if it only waits for a CPU. Its successor needs more CPU time than it did.

**Fix.** After a replacement, a runnable worker may be silent for 10 s, until its heartbeats have been regular for 10 s. A stopped or blocked one is replaced as before.
The cleaner drops the pages when a lease ends without a heartbeat, so they do not depend on that replacement.

A reader ran for 30 s while a control group limited each worker's CPU time. Three runs each, on a busy machine:

| CPU time in each second | Workers before | After | Slowest read before (s) | After |
|---|---|---|---|---|
| 30 ms | 7, 1, 6 | 2, 1, 1 | 12.0, 1.0, 16.1 | 4.9, 1.0, 1.0 |
| 15 ms | 4, 1, 1 | 2, 2, 2 | 21.8, 1.0, 1.0 | 9.0, 10.0, 12.9 |

The first replacement still happens, and a starved successor needs seconds to start.

The emulated kernels were not run again.

**Test.** `a_slow_successor_of_a_silent_worker_stays_until_the_heartbeats_were_regular`.

**Cost.** A successor that spins instead of answering stays for 10 s instead of 300 ms.
