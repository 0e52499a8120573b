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

## Checks

A quarter of the simulator's rounds import a tree during their faults, and change the source of one file after the publication. `--defect hide-source-change` shows that the
checker fails. The harness has the scenario `import`.
