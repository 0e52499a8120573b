# Four `open` calls waited 15.5 s after a mount was killed (open)

**Found by.** The project, once.

**Failed attempt to reproduce it.** A mount was killed while it locked, mapped, wrote and truncated four files. On two other mounts, four processes waited for those locks, and 16 opened the files for 50 s, for reading, with `O_CREAT`, `O_APPEND` or `O_TRUNC`. The slowest of 5,763 opens in that run took 3.5 s, the duration of a page lease. The cause is unknown.
