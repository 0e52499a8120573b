# Import

**Conclusion.** An imported file is a released file whose backing is a path in another file system. Passes build the tree without a name, and keep no state outside the metadata.

## Problem

A site with 12 PB had no way in but `rsync`, whose last pass stops a project for as long as its changed data takes to copy.

## Designs

These were compared on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where is the tree before the cutover? | Below a directory without a name. Nobody can cache or open its files, so a batch recalls no lease, and a removal needs no orphan. | A hidden directory: each batch of 256 names would take 3% of the name locks, and a root's read would copy live data. |
| How does a pass find the differences? | The leader compares a digest of each entry's attributes with its row, and commits only what differs. The entry count shows whether a directory has names to remove. | Change times alone: Lustre's have whole seconds. A cursor in a file of the command: it is lost with that machine. |
| Does a live pass copy data? | No. Times cannot prove that a copy from a live source is current. | Copying, with a second comparison of all bytes at the cutover, which is what the import must avoid. |
| What does an unmounted source give? | `EIO`, and the fill retries. | A wait as for the tier: a source that was retired too early would hang programs for ever. |
| Who starts the fills? | The leader, 256 files at a time, at the priority of a rebalance. | The command: a fill lasts weeks. The priority of a restore: it would starve drains. |

The command waits 1.1 s between the last pass and the publication. A later write therefore changes the times, and an earlier one precedes every read.

A file with several links stores one path. If that link's directory leaves the source, no time of the file changes, so each pass stores the path again.

## Faults that an independent tester (a model) found

| Fault | Fix | Rejected |
|---|---|---|
| A purge with an age of 20 s took a tree that had been prepared for 40 s, within 3 s of its publication. The files had the change time of their first pass. | The publication records its time for the range of file IDs since the first pass. A purge is so late for other files in that range. | New change times in the last pass, which would commit every file. A time in the tree's root, which a moved subdirectory loses. |
| 600 MiB were removed before their fill. The trash had charged them as empty, so their fills took the whole pool, and a write got `ENOSPC`. | The trash charges what a plan of the fill would store. Until the fill, `df` is too high by that, which is at most 5% of the pool. | Starting the fill at the removal, which ends the bound of 256 fills. A charge at the fill's end, which a leader change loses. |
| A source that was unmounted for 4 s evicted a removed file, with the bytes that were appended to it. | A failed fill evicts no imported file. | |
| Two links became two files if the block count changed between their reads. This was shown only with a source in memory. | The digest omits the count. | |

## Written files in a prepared tree

Testers showed that a metadata restore makes "unpublished" reversible, and that paths do not identify anything. These options were compared on paper, and the chosen ones were run.

| Question | Chosen | Rejected |
|---|---|---|
| What does a restore do with a prepared tree that has written files? | It stays prepared. A pass keeps and lists each file with objects or an archive copy. | Publishing it in the restore: the names that the source got after the backup's pass would never be imported. Moving the files to `lost+found`: every filled file would lose its name. |
| Where is that checked? | The leader omits such names from each command, and apply refuses them again from version 6 on. | Apply alone, which protects nothing before the finalization. |
| What if the source is gone by then? | `--publish`, which only a tree with a written file accepts. | Only refusing `--remove`, which was the first plan, and would have made those files unreachable for ever. |
| What identifies the source? | The root's inode number, which the rows of the earlier passes already have, and its birth time if there is one. An empty source is refused. | The device or `f_fsid`, which differ between machines and mounts. The birth time alone, which NFS lacks, and the imports of 0.5.0 too. |
| What identifies a published destination? | A comparison of its names with the source, at each repetition. | The ID of its root: `rm -r DESTINATION/*` and a later change of the source keep that. Failing every repetition, which breaks the resumption after a crash. |
| How is a path opened without links? | One `openat` with `O_NOFOLLOW` for each component. | `openat2` with a fallback, which is two implementations. Dropping `RestrictSUIDSGID`, which leaves containers broken. |

The roots of two file systems of one type can have the same inode number. If another one with files and no birth time is mounted at `SOURCE`, a pass imports that. It deletes no written file.

A file whose content changes between two passes keeps its ID from version 6 on, so a restore of the earlier backup finds its writes under its name. One with another owner, mode or
ACL does not, because the restore would give its new bytes the old permissions.

Passes over 100,000 files on tmpfs, in three alternating runs on four loaded CPUs. The new binary was a development build with debug assertions, so these overstate the cost.

| Binary | First pass | Repeated pass | Both, for 1,000 files |
|---|--:|--:|--:|
| 0.5.0 | 3.6 to 3.9 s | 1.1 to 1.2 s | 0.10 to 0.18 s |
| With these fixes | 5.9 to 6.4 s | 2.2 to 2.6 s | 0.11 to 0.21 s |

## Checks

A quarter of the simulator's rounds import a tree during their faults, and change the source of one file after the publication. `--defect hide-source-change` shows that the
checker fails. The harness has the scenario `import`.

`--restore-import` combines an import with releases, the trash and a metadata restore. Each fix was removed in turn, for 100 seeds:

| Removed | Failed seeds |
|---|--:|
| No file counts as written | 72 |
| Only a file with objects does | 38 |
| The restore's path for a prepared file | 29 |
| The omission of a name whose file is in `lost+found` | 24 |
| The root's inode number | 12 |
| The leader's check before a removal; apply still refuses after the finalization | 1 |

The first predicate for written files required a backing, which an empty file lacks, so a pass kept each empty file whose source had changed. A test on real processes showed
that. The simulator had not, because it imported no changing empty file. It now does.
