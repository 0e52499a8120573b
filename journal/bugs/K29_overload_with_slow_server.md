# One slow server stalls writes on saturated links

**Not reproduced** on real processes. No test shows it.

**Found by.** The simulator, in [about 1% of the seeds of `--overload`](../slow-targets.md#open).

**Attempts.** Six servers had a network namespace each. For 40 s, one of them had a tenth of its link's rate:

| Links | Threads that write 1 MiB | Restripes and migrations | Slowest write |
|---|---|---|---|
| 100 Mbit/s | 48 | Yes | 3.2 s; 3.1 s, and 3.0 s without the fault |
| 50 Mbit/s | 56 | No | 3.3 s twice |

The simulator still shows it: one of the first 355 seeds of `--overload` had a write of 5.07 s. Any change of the code changes what a seed does, so a test
would have to search hundreds of seeds, at several CPU seconds each.
