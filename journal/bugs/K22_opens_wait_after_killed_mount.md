# Four `open` calls waited 15.5 s after a mount was killed (open)

**Found by.** The project, once.

**Failed attempt to reproduce it.** A mount was killed while it locked, mapped, wrote and truncated four files. On two other mounts, four processes waited for those locks, and 16 opened the files for 50 s, for reading, with `O_CREAT`, `O_APPEND` or `O_TRUNC`. The slowest of 5,763 opens in that run took 3.5 s, the duration of a page lease. The cause is unknown.

**Further attempts.** Six servers and three mounts each had a network namespace, and shared three CPUs with other jobs. The servers' links had 100 Mbit/s.
All processes of a mount were killed while it wrote, truncated and mapped a file, which the other mounts kept opening.

| Threads that write 1 MiB to another file | Restripes and migrations | Time after the kill | Slowest `open` |
|---|---|---|---|
| 24 | No | 55 s | 3.7 s |
| 48 | Yes | 55 s | 6.8 s; 4.3 s |
| 48 | Yes | Up to 40 s | 3.4 s; 6.0 s; 4.3 s |

The last load also gave 5.9 s without the kill, so these runs do not separate it from [background copies](K28_background_copies.md) and the lack of CPU time.
A run of the harness with `kill-mount` and `expire-mount` had no stall above 3.7 s.
