# The audit of the promises

**Conclusion.** In 1.4 million recorded calls under 618 faults at b26ecbda, no confirmed byte of a named file was lost or read wrongly.
The audit found five bugs. Two deleted files early, in a purge and in the trash. All five are fixed; of the fourth, a documented wait remains.

An independent tester (a model) listed the promises of the manual, and checked release builds as separate processes. The scripts are not in this repository.

## Method

Each node had its own network namespace. Ordinary users called through three mounts, while an administrator drained servers, and migrated, restriped, archived and released
their files. A separate program checked the record. Each run ended with `wait`, `fsck` and `mirror verify`.

- **Power loss** ran on the two models of [`bench/disks`](../bench/disks/README.md), with ext4 and XFS. An added write cache lost a random half of the unflushed blocks.
- **Steps of the clock** came from a preloaded library, which shifted the wall clock of single processes.
- **The checker can fail.** It detected each of 14 kinds of defect that were planted in real records. With all storage disks rolled back by 0.3 s, which no guarantee covers,
  it reported 954 violations, among them 18 lost writes.

## Promises

| Promise | Check | Result at b26ecbda |
|---|---|---|
| A returned write survives crashes, power losses, a lost disk and migrations | Checkpoints of 48 to 96 ranks, with records of 47,008 B and 1 MiB, are read after later faults | Holds |
| Reads are fresh, and atomic within a stripe unit | Each record has one writer and a version. A read is no older than a returned write or an earlier read. | Holds |
| Sizes and names are fresh; truncates, punches and renames apply once | Sizes lie between bounds. Sequential calls through random mounts equal an exact model. | Holds |
| An append is whole and takes effect once; locks exclude | The order of one log from three mounts; a counter under `fcntl` locks | Holds |
| Descriptors survive migrations, and a worker's kill or upgrade | They stay open for a whole run, and no call may fail | Holds |
| A single failure stalls a call for under 5 s | The duration of each call, without the time of multiple failures | Finds 3 and 4 |
| A dead mount loses no returned write | Its file is verified through another mount | Holds |
| A file [widens](../docs/operator/coding.md#width) without changing an answer | An exact model around 1, 4, 36, 64, 260 and 300 MiB, with changing writers; checkpoints that one writer begins | Holds |
| A hard disk's joined flushes are durable | Power losses of one, four or all nodes, and hung disks | Holds |
| [Flash](../docs/operator/flash.md) that fails, hangs, is slow or is lost costs no write | Those faults, and power losses during them | Holds |
| Damaged or old flash is refused | All journals are damaged after a power loss. A server that refuses gets its intact one back. | Holds: 37 refusals, and 54 starts without a loss |
| Jobs run through an upgrade from 0.4.0, a way back and the finalization | Faults between the steps, a leader's kill during `finalize`, and a mount that stays old | Holds |
| [`undelete`](../docs/user/trash.md) returns the last file of a name, or a tree | The exact model; trees with modes, attributes, times and interrupted commands | Find 2 |
| The trash survives repairs, drains and steps of the clock | Six emptied disks, four removed servers, steps of 400 days and `fsck --repair` | Find 5 |
| A [purge](../docs/operator/policies.md) takes no file that is open or was just used | 48 files are used at intervals around the age; files that are open on a cut-off mount, mapped or executed | Find 1 |
| Archive, release and migrate policies change no content | They run every second on the modelled files | Holds |
| An [import](../docs/operator/import.md) is exact, and needs no source once it has finished | Killed commands, paused fills, writes meanwhile, and then the source's deletion; one comparison of all kinds of attribute | Holds |
| A [job's limit](../docs/operator/jobs.md) binds it, and delays no other client | Its highest rate over 10 s is within 25% of the limit; another user's calls are timed | Holds |

## Runs at b26ecbda

| Scenario | Runs | Calls | Faults |
|---|--:|--:|--:|
| The main job with drains, on tmpfs | 5 | 514,754 | 95 |
| Hard disks | 3 | 74,714 | 95 |
| Hard disks with flash | 6 | 120,047 | 64 |
| Mixed versions; each step of the upgrade counts as a fault | 6 | 378,384 | 185 |
| Policies, imports and job limits | 4 | 353,505 | 179 |

The faults were kills, restarts, pauses and full or one-way cuts of servers and leaders; pauses, cuts and crashes of mounts; kills and reloads of workers; slow links; and those of the table.
Each cluster had four CPUs of a machine whose load average was 75 to 190, so the durations are no benchmark. Beside the finds, 14 writes took up to 5.4 s once, while all nodes
but one replica ran 0.4.0.

## Finds

Each was repeated, and passed without its trigger. The fifth was repeated on later builds.

| | Trigger and effect | Cause | State |
|---|---|---|---|
| 1 | The leader's clock is 60 days behind for 8 s. After its correction, a purge with an age of 30 days takes a file that is seconds old. | The suspension compared only the present with the last run. | Fixed; the script passes |
| 2 | After a step back, `undelete` returns an older file of the name, and `--within` returns too much. | Removals were ordered by wall time. | Fixed; the script passes |
| 3 | A client's link gains 6 ms each way under 256 writers. Writes take 9 to 11 s, against 3 s with that delay from the start. | The link window took a lasting rise of under 50 ms for a queue. | Fixed; 4.0 s |
| 4 | An idle mount dies, and the leader changes. No file is freed for 36 s, so a job that replaces its checkpoint gets `ENOSPC`. | All deletions waited for that session. | Fixed for unlinked files; the script passes. Migrated files still keep their old replicas for that time. |
| 5 | A server loses its links to the others for 5 s. A drain just afterwards deletes 3 to 6 of 100 files from the trash of an empty pool. | The failed links excluded all destinations, while every target counted as reachable. | Fixed; the script passed three times |

With the first four fixes, three runs of 279,820 calls and 118 faults had no violation. Three runs of intermediate builds overloaded their CPUs, and had stalls of up to 15 s. In one of them,
a restart of all nodes took 24 s to elect a leader; the cause was not isolated. In a further run, one read got the [documented](../docs/operator/mount.md#what-survives) `EIO` at the SIGKILL of its worker.

After the last fixes, the whole check ran once more on the packaged build of 32b98fa3: 252,483 calls under 56 faults and upgrade steps had no wrong answer, error or hang. The slowest call
outside multiple failures took 3.2 s, and the scripts of all five finds passed.

## False alarms

- With BBR, plain TCP streams also fell to 42 MiB/s for 10 s after a delay began. Find 3 was therefore measured with Reno.
- Records of 1 MiB were torn once `fs.fuse.max_pages_limit` was 256, because an unaligned buffer then takes two requests. The workload now aligns its buffers.
- A drain of two of a pool's three servers deleted a file from the trash, as documented. `undelete` then returns an older file of that name without a notice.
- `cp` copied 160 MiB in under a second with a limit of 4 MiB/s. Repeated calls kept the limit, so this was probably the one free call.
- A recovered tree had other modification times after a step back, because the leader resets times that are in its future.
- Find 5 first appeared once, as a wrong content after `undelete`. Two scripts with paused and fully cut-off servers did not reproduce it.

## Not checked

- Real disks, separate machines, more than 24 targets, more than four mounts, and the library
- Mappings, AIO and `io_uring` under faults; permissions, quotas and credentials; S3; a restore of the metadata
- The shares of job weights, limits on calls under faults, and the slowdown by a migration
- The link window with many clients on saturated links
- The retention of a day, the rebuild after 5 minutes, the scrub, and corrupt data on disks
