# `sendfile` of a changing file took 7 s

**Open.** After [its probable fix](../parked-reads.md), cc656ecc, [the harness](../long-checks.md#the-fault-harness) still had calls of 5.8, 7.0 and 7.7 s on overloaded CPUs, each beside a fault. No test shows it.

**Found by.** [The fault audit](../fault-audit.md#three-runs-with-saturation), finding 32, in 14 of 244,000 calls.

**Attempts.** Four threads of one mount sent 256 KiB of a file, while four of another overwrote its pages and one truncated it. 16 to 48 more saturated six
servers. Each node had a network namespace, and all shared three CPUs with other jobs. In four of six runs the file was also restriped and migrated.
The slowest of about 63,000 calls took 1.6 s. At the audit's rate, about three would have passed 5 s.
