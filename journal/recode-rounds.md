# Recoding shared codewords in rounds

**Conclusion.** A recode rewrites shared codewords in rounds. Each round selects codewords by their random ID, so all objects leave the same ones, and
takes a quarter of the free space. On six servers, a checkpoint of small records at 96% is now rebuilt and drained; before, both stopped at 83%. On twelve, that is not reliable.

**Problem.** A [shared codeword](small-records.md) has records of many ranks, at any offsets of any objects, and is freed with the last of them. The
[recode](recode.md) went by ascending offset, so segmented ranks [needed nearly a second copy](bugs/rebuild_of_small_records_never_ends.md), which nothing reserved.

## The order

The alternatives were compared by reasoning.

| Option | Extra space | Why not |
|---|---|---|
| Ascending offsets, with a reservation for all shared bytes | A second copy | It refuses the rebuild of any checkpoint that takes half of a pool. |
| Chunks in the order of their writes | One chunk for each rank | Objects have no common order. A chunk of 22 records that were written at random times frees nothing. |
| One primary copies a whole codeword, and tells the others | One codeword | A reference does not name the other slices, so that needs an index of the whole file, and a commit across objects. |
| **Rounds over 256 buckets of codeword IDs** | From 1/256 of the file, for any order of the writes | Chosen. Each round reads the index again, and the records stay in shared codewords. |

A file that fits into a quarter of the free space skips the rounds, and gets unshared codewords as before. Otherwise a first round only counts the
shared bytes, so a file of large records costs one further request for each object.

- **The barrier is the leader's.** It waits for the objects that make progress, and for 0.6 s until the targets' usage is current.
- **Rounds are cumulative:** a call selects all buckets below its end. A new leader or primary therefore needs no committed position. New codewords are told from old ones by their stamps.
- **Frees can be lost,** as when a shard's table of dead parts overflows. So the recode starts a sweep whenever its budget has halved, and before each round that exceeds it.
- **A drain leaves the space that programs' fragments need.** A repair may take it.

## Short segments

A segment that is too short for a full codeword used to get a narrow one or whole copies, which [tripled a sparse file](bugs/repack_expands_sparse_file.md).
A primary now joins up to 256 of them into one shared codeword, each with its own watch and write. Rounds need the same mechanism.

| 48 MiB of small records in 8+2, a twelfth of them inline, with 4 MiB free on each of 12 targets | Before the repack | Peak | After it |
|---|--:|--:|--:|
| Dense | 79.9 MiB | 86.2 MiB | 60.0 MiB |
| With holes | 78.1 MiB | 83.6 MiB | 60.1 MiB |

## The main job in nearly full pools

`every_checkpoint_survives_a_drain_and_a_lost_server_in_a_nearly_full_pool` runs in virtual time, with one target of 64 MiB on each server, 4+1, 64 ranks, and all other
lengths at an eighth. A record is overwritten every 200 ms, and every byte is verified. No overwrite failed. Each case ran once: those of twelve servers with small records on
the final code, and the others before a round could use the sum of the groups' space. The times are virtual.

| Servers | Records | Ranks | Full | A lost server | A drain |
|--:|---|---|--:|---|---|
| 6 | 47,008 B | Segmented, strided | 86% | Rebuilt in 13 s, 13 s | 13 s, 14 s |
| 6 | 47,008 B | Segmented, strided | 96% | Rebuilt in 20 s, 20 s | 19 s, 23 s |
| 6 | 1 MiB | Both | 86%, 96% | Rebuilt in 2 s | 1 s |
| 12 | 1 MiB | Both | 86% | Rebuilt in 2 s | 1 s |
| 12 | 1 MiB | Segmented, strided | 96% | Rebuilt in 3 s, 4 s | Refused beforehand |
| 12 | 47,008 B | Strided | 86% | Rebuilt in 65 s, although `ok-to-stop` refuses | 36 s |
| 12 | 47,008 B | Segmented | 86% | **Stays degraded:** the recode stops for space. `ok-to-stop` refuses. | **`DRAIN_BLOCKED` only after 64 s** |
| 12 | 47,008 B | Both | 96% | **Stays degraded:** no recode fits. `ok-to-stop` refuses. | Refused beforehand |

After each drain, `ok-to-stop` refused a second server for lack of space, and the file was readable without it.

The six reproducers on real processes passed three of three runs with the first version of the rounds. In the two of an automatic repack, the pool's size did not change, so
they show only that it did not grow.

## Wrong guesses

- **A round that fitted when it began will end.** When other users of the disks took the space in between, the round filled the targets and freed nothing, and
  overwrites got `ENOSPC`. The leader now compares the unvisited part with the free space at each step, and returns to shorter rounds.
- **With twelve servers, nothing needs a recode.** All eight cases stayed degraded, also with large records. The
  leader had not measured the open file, so it sent the lost shard to a target that it filled. And no target had room for a shard of 79% of a disk. The leader now
  measures first, and recodes into as many smaller shards as load all targets equally.

## What remains

- A call runs for 0.5 s, and the usage lags as much. Space that disappears faster can still stop a round halfway.
- With little more than the margins free, a recode takes up to 256 rounds of 1.3 s, each with a sweep.
- An object without a primary keeps every codeword that it shares. The others then stop once the free space is used, and `status` says so.
- A primary of version 5 takes no part in the rounds. An independent tester (a model) saw one to five small writes get `ENOSPC` in both of two drains with such servers
  and a new leader, and none with a leader of 0.5.0. That difference was not traced.
- The stop at 86% of twelve servers was not traced. That recode has five groups, so some targets have three shards and others two. Letting a round use the sum of the groups' space
  instead of the fullest group's ended the strided drain, but not the segmented case. Trying the equal groups first is the next step.
- The plan assumes that the old shards are equal, and places the new ones equally. With uneven targets it refuses a recode for which the pool has room, as for twelve targets
  of 24 MiB at 93%. Overwrites of that degraded file then got `ENOSPC`.
- Rounds were not timed on real disks, or with a file of over 1 GiB.
