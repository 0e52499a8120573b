# Deep trees

**Problem.** Any user can nest 32,000 directories in 10 s. Links under a quota, renames of directories, the count of a quota and policies read all
ancestors, mostly in the serial apply. An archive job held the whole path.

| Option | Verdict |
|---|---|
| Refuse `mkdir` and `rename` beyond a depth | Not built. A rename would need the height of what it moves, so each `mkdir` and `rmdir` would update all ancestors. Stored trees have no heights. |
| Walk from both directories until they meet | Not built. Two deep branches cost as much as before. |
| Use stored results where there are any, and end the other walks after 4,096 levels | Chosen. A tree of any depth can be created, used, moved up and removed. |

| Operation | Now |
|---|---|
| A link or a move under a quota | Compares the stored charges. During a count it walks, and fails with `ENAMETOOLONG` beyond the limit. |
| A rename of a directory that has entries | Walks from the new parent, with the same limit |
| A step of a count, and a policy's command | Reads each ancestor once, instead of once for each file |
| A policy's scan, whose every page reads all ancestors | Stops at the first page beyond the limit, and reports the directory as the run's error |
| The path of an archive copy | Above 16 KiB it keeps its first 8 KiB and the name. Keeping its end was the first plan, but `tier extract` would have omitted the file silently. |

The scan's limit and the single reads apply at once, and the rest from the finalization on.

## Measurements

One run each on four CPUs of a loaded machine, with three replicas on tmpfs. "Other" is the longest `mkdir` of another user on another mount, and "memory"
the largest growth of a replica's peak.

| Load | Depth | Time, before and after | Other | Memory |
|---|--:|--:|--:|--:|
| 128 concurrent links (memory includes the tree's creation) | 320 | 0.2 s, 0.13 s | 0.04 s, 0.03 s | 6 MiB, 6 MiB |
| | 3,200 | 1.2 s, 0.10 s | 0.46 s, 0.04 s | 17 MiB, 13 MiB |
| | 32,000 | 15.8 s, 0.12 s | 14.5 s, 0.05 s | 96 MiB, 79 MiB |
| An `archive` rule for 512 files, below names of 255 bytes | 16 | 2.7 s, 1.8 s | 0.03 s, 0.02 s | 19 MiB, 18 MiB |
| | 208 | 2.7 s, 2.3 s | 0.05 s, 0.03 s | 100 MiB, 24 MiB |
| | 2,048 | 6.5 s, 4.0 s | 1.05 s, 0.10 s | 1,218 MiB, 34 MiB |
| The same, only after the change: the run reports the tree and skips its bottom | 20,480 | 8.9 s | 0.02 s | 1 MiB |

These runs join their chains from the bottom up. The first reproducer joined them from the top, which the limit now refuses before it shows anything.

**What remains,** by the source. `stripefs find` and `quota` read all ancestors for each request, outside apply. An explicit `archive` walks the whole path
once for each file. `trash list -r` holds the paths that it prints.
