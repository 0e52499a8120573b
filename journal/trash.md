# The trash

**Decision.** A removed file's inode moves into a trash record once nobody has it open. The trash shrinks ahead of the writers, and its retention counts
the time that leaders have served.

[Its reasons for an eviction](trash-evictions.md) and [the selection of `undelete`](undelete-removals.md) have changed since.

## Problem

After `rm -rf`, a file's replicas and its archive copy were deleted within 3 s. A trash must not cost what a full scratch pool has least of:
a job that rotates checkpoints there must get its space as soon as before.

## Options

None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| Where a removed file lives | Its inode is in the trash record. Every request by ID fails as for a deleted file, and quotas drop it without a rule of their own. | A flag in the inode changes a stored struct, and each request would need a check. A hidden directory needs permissions, quota exceptions and `rmdir` rules. |
| When it gets there | In the batched command that would have deleted it. An unlink writes two more rows. | In the unlink: the file may be open, and an unsealed one has no size yet. |
| The limit in a full pool | A quarter of the free space, and at most 5%. A file above the limit is deleted at once. | Only 5%, with eviction at a refusal: each rotation in a full pool would wait for an eviction and three heartbeats. No trash above 90%: such pools are common. |
| What a shortage evicts | All trash of the pool | Only files on the full target. That needs a sum for each owner and target, which every migration would have to update. |
| A recovered directory | A new ID, with a row that names its old trash | Its old ID. Linux marks a removed directory's inode as dead, and a shell that is still in it keeps that inode. |
| Who sees an entry | The file's owner, its remover and root | Everybody who may list the directory. A later `chmod` would reveal names that were private. |
| A backup's trash in a restore | `lost+found` | Keeping it in the trash. No target knows of an undelete, so a recovered file would expire. |
| Rolling upgrade | Unlinks write records from the finalization on. Mounts of the previous release need no change for that. | |

## What failed

- **Retention by the cluster clock.** The simulator's hosts differ by up to 100 s. In 1 of its first 24 seeds, a leader change stepped the clock forward, and a file was
  gone after 2.4 s. A wrong year would have emptied the trash. A counter that the leader advances replaced it.
- **Order and age by the cluster clock.** After a step back, `undelete` returned an older file of the name, and `--within` also returned earlier removals. An
  independent tester (a model) found that. See [the service time](#the-service-time).
- **Tests of deletion.** Five of 577 tests in virtual time expected space or copies to go at an unlink. They now empty the trash, and assert the same.
- **Any restore emptied the trash.** A restore waits with `NoSpace` before its first attempt to reserve, and the trash yielded to that reason. An independent tester (a model)
  lost the whole trash of an empty pool by reading one released file. Now only a refused reservation evicts, once all targets have reported.
- **A drain during an outage** had no destination, and evicted its files. It now waits while a target may return.
- **A drain just after a failure of links** had no destination for 10 s either. An independent tester (a model) lost 3 to 6 of 100 removed files in an empty pool.
  Excluding causes one by one was the mistake. A drain now evicts only if the pool has too few failure domains for the file's copies.

## The service time

Each command has the leader's boot time, and apply sums the differences within a term. That one value orders the removals, gives their ages, and counts the retention.
It replaced the counter's own command, which advanced only once a minute. The other options were not built.

| Option | Why not |
|---|---|
| A removal number | It gives the order, but no age for `--within`. |
| The cluster clock without its recorded steps | Apply cannot tell a step of a few seconds from an idle leader. |
| Counting outages by the cluster clock | A new leader whose clock is ahead looks like an outage, and `--within` would then recover only a part of a tree. Without outages it can only recover more. |

A leader change loses the time since the last command, which is up to 10 s. A paused leader counts up to 15 s. Each command reads and writes one more row.

## Hazards that the design covers

- A new leader has no usage of the targets, so a pool seems empty of space. There is no limit until every target has reported.
- The limit follows the bytes below the headroom, not those of the reachable targets. Otherwise an outage of all servers would evict everything.
- A copy that waits for space must not abort between the eviction and the deletion. The pool counts as having trash for 3 s after a shortage.

## Times

One run each, with a debug build, 3 storage servers and one mount on tmpfs, on 16 CPUs of a machine whose load average was near 200. The files were empty, in 100
directories. Each time includes the command's start. A million files were not measured.

| Files | `trash list -r` | `undelete` | `rm -rf` by 50 processes | `trash empty` |
|--:|--:|--:|--:|--:|
| 1,000 | 0.48 s | 0.53 s | 1.0 s | 0.32 s |
| 20,000 | 0.61 s | 1.1 s | 4.8 s | 1.6 s |
| 150,000 | 2.7 s | 10.6 s | 43 s | Not finished within the run's timeout |

Three alternating runs compared the default with a retention of 0, under the same conditions. An unlink writes its record in both. The pool was nearly empty, so a
full pool and the main job remain unmeasured.

| Case | With the trash | Retention 0 |
|---|--:|--:|
| Unlinks a second, 1,000 files of 1 KiB, 25 threads | 4,043, 5,318, 4,526 | 5,381, 5,001, 4,541 |
| MiB/s of 64 MiB checkpoints that a rename rotates | 198, 233, 195 | 252, 247, 194 |

In one of three harness runs of up to 25 s, the trash lacked a file that had just been removed. That run drained one of four servers, and killed another. A drain without a destination
then evicted its files even if an outage was the cause. That or a restore would explain it, but neither was confirmed for that run.
