# Background copies stall writes on saturated links

**Not fixed.**

**Found by.** [The runs on 62 servers](../one-core-servers.md#open-class-weights-for-links-and-cpus), which also have the attempts.

**How it showed.** Six servers had links of 50 Mbit/s, and 52 threads wrote 1 MiB each, in at most 2.5 s. While their file was restriped and migrated, they
finished 28% fewer writes, in up to 6.4 s. Restripes of 48 other files cost 42%, and a write took 5.5 s.

**Cause.** Class weights apply only to disks. TCP divides a link by connection.

**Test.** The case `background_copies_stall_writes` passed 5 s in five of five runs. No case has the CPUs as the limit.
