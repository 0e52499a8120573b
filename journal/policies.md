# Access times and policies

**Decision.** The leader records opens in batches, and runs the rules itself. The command that acts on a file evaluates the rule again.

## Problem

Reads set no access time, so a purge by age selected files that had just been read. Nothing archived or released files by itself.

## Options

None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| When an open is recorded | If the stored time is a day old | Also at the first read after a change, as `relatime` does. Every checkpoint that is read back would rewrite its inode, and `stat` would change a second after most reads. |
| A read that left no trace | A purge adds the longest lag to each access time. | Taking the stored time as exact. A file read 23 hours after its last update would be purged almost a day early. |
| Purges with a short age | They lower the resolution to a quarter of their age. Before a rule's creation, the lag counts as a day. | A minimum age of several days. Nobody could try a rule. |
| Cached attributes | They keep the old access time. | A recall of the leases, which would discard the caches of a job that has just opened its input. |
| A change after the scan | Apply runs the scan's own selection again, and checks the name and the ancestors. | Comparing a generation and times. That misses a directory that was moved out of the tree. |
| An open after the scan | A fence in the leader's lock table, from the check until the commit | A check alone. The recall of the directory's leases can take seconds, in which an open would succeed. |
| A step of the clock | The age counts [without steps and outages](#steps-of-the-clock). | Relying on the trash, which holds 5% of a pool, while a wrong year selects all files. |
| Where rules run | On the leader, with their state in one row each | A command under cron, which needs a credential on some machine and its own failover. |
| `find --name` | The command matches the names. | The leader: a mount passes a query as an attribute name of at most 255 bytes. |

## Steps of the clock

| Attempt | Result |
|---|---|
| Suspend a purge that is overdue by a day, and count the ages of a run up to its start | The simulator stepped the clock back during a run, which then took a file that had just been changed. |
| Also count them only up to the time of the command (e900aca7) | An independent tester (a model) set the leader's clock back by 60 days for 8 s, and wrote a file. The correction ended the suspension, and `--age 30d` took that file. A step forward by less than a day suspended nothing. |
| Count each step forward as a use of every file | Not built. A cluster with one outage a month would never purge. |
| **Record the steps, and take only what precedes the clock's lowest value within the age** | Chosen. It replaces the suspension. `a_step_of_the_clock_makes_no_file_older` covers both directions. |

Apply sees a step as a command whose time departs by 1 s from the [service time](trash.md#the-service-time), so no crash can separate a wrong time from its step. An outage
counts as one. The first version compared with the clock's record, so it missed each step of under 15 s.
The list holds 32 steps. Merging the closest two would let old, distant steps displace all recent ones, so a merge takes the shortest distance in relation to the time since.
The cost is that a clock that was briefly in 1970 stops a purge for its whole age.

## Times

From the runs in [trash.md](trash.md#times).

| Files | `find --atime` | `policy run --dry-run` | A purge |
|--:|--:|--:|--:|
| 1,000 | 0.30 s | 0.33 s | 0.77 s |
| 20,000 | 0.35 s | 0.51 s | 1.9 s |
| 150,000 | 0.62 s | 2.7 s | 27 s |

## Evidence that was never recorded

Independent testers (models) showed that the purge took files whose use had left no trace in the file's own times. The rule is now that an unrecorded
time counts as the latest possible one (`namespace/policy/last_use.rs`). None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| A moved directory | A row with the time of its last rename. The walk to the rule's directory takes the maximum, once for each directory of a page or batch. | Its change time, which each create and each purge advances. |
| Renames under 0.5.0 | The earlier of the directory's change time and the finalization. A purge first stores that bound, since it changes the directory itself. | Counting the finalization as a use of every file, which stops each purge for its whole age. Ignoring them, which repeats the mistake of `find --atime` at the previous gate. |
| Purges before the finalization | They fail with the step to take. | Checks in the leader alone. They lack the times of renames, and a new leader would not know which orphans a purge has made. |
| An open that races with the commit | A row marks the purged orphan, and requests that open or change it get `ESTALE`. The fence now follows the recall of the leases, so an open during that wait keeps its file. | A mark in the leader's memory, which a failover loses. Moving the inode into the trash in the same command, which would duplicate the trash's admission. |
| A future access time | It is no read if it exceeds the highest time that any read has set. | "Later than now", the tester's proposal: a read while the clock was ahead would stop counting at the correction. The list of clock steps, which forgets its maximum in a merge. |
| Several names | A purge keeps the change time while a name remains. | All names in one command: up to 65,000 rows and recalls. |
| Rules after a restore | The restore stores a failed last run with a fixed text, and only a request runs such a rule. | A table of suspensions, which a restored cluster of version 5 could not have. |
| Classes in `--name` | Refused. | Supporting them. `[:upper:]` depends on the locale, and Rust's Unicode tables on the compiler, so replicas could select different files. |
| `O_NOATIME` | A bit in the open's mask. A client repeats the open without it if an earlier leader refuses it. | The cluster version, which a mount does not know yet at its first open. |

| Removed fix | The simulator, of 40 seeds | `stripefs-harness lifecycle`, one run of two rounds |
|---|--:|---|
| The mark of a purged orphan | 7 fail | Not run |
| The time of a directory's rename | 1 fails | Fails |
| The access time of `restore` | 1 fails | Passes |
| The suspension after a restore | 2 fail, with `--restore` | Fails |
| The restore as a use | None fails, with `--restore` | Fails. It passed until the model counted the restore as a use. |
| The retention in `fsck --repair` | Not simulated | Fails. It passed until the absent servers were those of a new coded file, and `wait` preceded the repair. |

**Cost.** One row for each renamed directory, and one more point read for each unlink and each change of attributes. A `release` or `migrate` rule acts up to
half of its age, and at most 25 hours, later. A `release` without an age lets reads rewrite an inode hourly instead of daily.
