# Calls beside frequent truncates and renames

**Conclusion.** After two slow barriers in sequence, the leader holds a file's next truncate for five times the last barrier's duration,
up to 2.5 s. Renames between directories are serialized by the kernel, and were left.

## Truncates

Each truncate starts a generation, and objects refuse the previous one. With 200 ms of delay on a server, a read needs longer than
a generation lasts. Slowest call in 40 s of virtual time, with three clients that truncate without a pause:

| Slow servers of 4 | Pause | Read | Read at the end of the file | Truncate |
|---|---|--:|--:|--:|
| 1 | None | 7.2 s | Until the truncates stop | 0.5 s |
| 1 | 3 barriers, up to 1.5 s | 1.2 s | 3.7 s (5.1 s with one client) | 1.6 s |
| 1 | 5 barriers, up to 2.5 s | 1.2 s | 2.7 s | 2.4 s |
| 2 | None | 1.6 s | Until the truncates stop | 1.0 s |
| 2 | 5 barriers, up to 2.5 s | 1.6 s | 2.6 s | 2.5 s |
| 4 | None | 2.6 s | 13.8 s | 2.6 s |
| 4 | 5 barriers, up to 2.5 s | 2.6 s | **7.2 s** | 3.4 s |
| 4 | The same, and a read drops a size query whose generation has ended | 2.4 s | 3.4 s | 3.4 s |

The read had first finished its size query in the new generation, which proves nothing about the old read and took 1 s of the pause.

Serving reads of an old generation was not built. It cannot help a read at the end of the file, which compares the sizes of all objects
in one generation. A client whose own link is slow gets no pause, because the barriers are then fast; that case was not run.

## Renames

The kernel holds one mutex for each mount during a rename between two directories, including its lookups. So 256 processes each wait
for 255 commits. On tmpfs at a load of 170, one mount made 173 to 236 renames a second with a slowest call of 1.9 to 3.4 s, and every
process completed within two of the same number. Four mounts had 1.7 s. Only a shorter commit lowers that: 6 s means 23 ms each.
