# The metadata store

**Conclusion.** The state is a buffer in memory that is written to `lsm-tree` as sorted runs, and the Raft log, in our own
segment files, is the only journal. redb was 2.8 times as large, and stopped its writer during each flush. A restarted
replica probes the others and fences those that do not answer, which needs no clock.

The metadata service needs an ordered key-value store on Raft: 100 million files (25 GB), tens of thousands
of commands a second, failover in about a second, and no lost command when a disk comes back old or empty.

All figures come from one 32-core virtual machine with ext4, at a load average of 9 to 20 from other
builds. They are noisy, and single runs unless a range is given.

## The embedded store

One thread, 2 million creates of three rows each, in batches of 200, with a 256 MiB cache. redb flushed
every 250th batch. The hot table has 4 rows; in the first column one of them was rewritten 100,000 times
just before the scan.

| | fjall 3.1 | fjall, fed sorted files from our buffer | redb 5.0 |
|---|---|---|---|
| Batch, mean | 1.5 ms | 2.1 ms | 5.4 ms |
| Batch, maximum | 242 ms | 42 ms | 546 ms |
| Point read | 15 µs | 8 µs | 3.5 µs |
| Scan of 20 rows | 40 µs | 29 µs | 6 µs |
| Scan of the hot table | 17,800 µs | 11 µs | 1 µs |
| Size | 386 MB | 382 MB | 1,088 MB |
| Flushed 1 kB log record | 171-181 µs | | 320 µs |

A plain append and `fdatasync` took 221-240 µs.

redb reads fastest, but its one writer stops during a flush and its file is 2.8 times larger. fjall's memory
table keeps every version of a hot row, and scans step over all of them. So the state is a persistent tree
in memory, written to fjall as one atomic sorted run with its log position. The Raft log is the only journal.

The first plan kept the log in fjall too. Its recovery code returns an error for a last batch with a bad
checksum, which a power loss can produce, so the replica could not restart by itself (read, not run). The
log is now our own segment files. Each record names its batch, which tells a torn tail from corruption.

## Raft

`cargo run --release -p stripefs-consensus --example measure_store FILE_COUNT`, without link-time
optimization: three replicas in one process, on one disk, over TLS.

| | Result |
|---|---|
| One create at a time, median | 1.9-2.8 ms; 1.05 ms on tmpfs |
| 1,024 concurrent creates, 400,000 files | 25,700/s, maximum 208 ms |
| The same with glibc's allocator | 19,900/s, maximum 616 ms |
| The same to 5 million files | 19,900/s, p99 275 ms, maximum 1.1 s |
| One confirmation, median | 0.22-0.38 ms |
| 1,024 concurrent confirmations | 290,000-930,000/s |
| An empty replica votes, 400,000 files, under load | 11.9 s; slowest create 83 ms |
| Failover | 1.00-1.01 s |
| Every flush delayed by 1 s | no election in 150 s; failover 4.9 s (two runs) |

One entry is in flight at a time, so a lone command never waits and concurrent ones share an entry. The
state machine's thread is the limit. Its profile is cache misses in the persistent tree, and the allocator.

**Wrong guess: a replica that has the log is ready.** The first failovers took 20.8 s and 8.3 s. A new
replica had received the log in a second, was promoted and elected, and then had all of it to apply. Now a
follower accepts no entry while 256 KiB of committed entries wait, so slow application shows as log lag.

**Wrong guess: fjall's defaults scale.** A lookup took 10 µs at 400,000 files and 397 µs at 5 million. Sorted
runs get one filter and one index per 64 MiB file, presumably too large to stay in a cache shard. On a copy
of that state, partitioning both took a lookup from 397-400 µs to 10-13 µs. The table above predates this.

**Terms.** openraft's leader never steps down for lack of a quorum, and one of its terms can have several
successive leaders. Callers get a count of leaders as the term, and a leader resigns by starting a transfer.

**Slow flushes.** Saving a vote blocks openraft's core. A replica does not wait for the flush that only marks
its vote as the winner, and starts no election for twice the duration of its last vote's flush. Both come
from reading the source; failover was not measured without them.

## 100 million files

Reading fjall's source, and that of its tree (`lsm-tree`), found five problems that grow with the state. The store
now uses the tree directly.

| Problem | Change |
|---|---|
| Readers take a lock that is held while the manifest is flushed | A checkpoint holds its tables, and reads them without the tree |
| Ingestion has no back-pressure, and the manifest stores the run count in one byte | Checkpoints wait at 64 runs, and compaction loops until it is done |
| Each new file leaves a tombstone in a queue that is scanned every 5 s | No tombstone for a row that no checkpoint holds; a weak one for a row with one version |
| A snapshot was sent row by row, and stored uncompressed | Table files are copied: 20.4 GB in 43 s |
| A new leader checked all replicas of all targets for orphans at once | One page at a time, with a fifth of one core |

None was measured before its fix at this size. The persistent tree became a hash table and an ordered index that
keep every version, so a view is a number.

**Wrong guess: the real commands can load the state.** They took 56 µs of CPU time per file, over 90 CPU minutes in
all. Sorted copies of their rows take 7 µs. So compaction under sustained growth at this size is not measured.

Each change by itself, with `metadata_benchmark calls` and 512 calls in flight. These are single runs of a second, with
20 cores busy. The cells are thousands of calls per second, and CPU microseconds on the leader and on a follower.

| | Create | Unlink | Lookup |
|---|---|---|---|
| Before | 21.1; 129, 41 | 15.4; 127, 59 | 21.9; 216, 22 |
| The new store | 27.8; 115, 32 | 23.4; 99, 39 | 22.1; 217, 21 |
| A client's reply numbers as a sorted vector; faster encoding | 28.3; 111, 28 | 25.8; 96, 32 | 21.0; 226, 21 |
| Point reads on the caller's thread, beside the confirmation; 8,192 name locks; `block_in_place` | 30.7; 102, 26 | 32.1; 89, 31 | 125; 47, 3 |

A read returns to the blocking pool after one that took over 300 µs, so a cold disk cannot occupy the service's threads.

**Wrong guess: Raft's thread hops are a large part of one create.** One run each, with 8 cores busy:

| Entries are applied | Raft's threads | One create | 512 in flight |
|---|--:|--:|--:|
| With `spawn_blocking` | 4 | 2.76 ms | 30,300/s |
| With `block_in_place` (chosen) | 4 | 2.35 ms | 29,300/s |
| The same | 1 | 2.71 ms | 28,300/s |
| On the runtime's thread | 4 | 2.43 ms | 29,200/s |
| The same | 1 | 2.03 ms | 38,100/s |

The last is fastest, but one slow read would stop the heartbeats. Allocating a file's first object in its create would
save a request and a command. It was not built, because an empty file could then no longer change its striping.

**The small-file benchmark's final read was slow** because it also compared the copies. A comparison is background
I/O, and the concurrent reads held it at the floor of 2 MiB/s. In two passes, a million files take 124 s; before,
50,000 had not finished after 20 s.

**Storage servers near 1 GiB.** The first guess was the replicas that stay loaded for 10 s, so they now leave after 1 s
when there are over 16,384. A million creates still reached 1.3 GiB, with 534 threads in the process. Once the idle
read threads had exited, 160 MiB remained: the allocator keeps pages for each thread. A target now has at most 48 read
threads. With 60,000 files that lowered the peak from 385 to 222 MiB (one run each); the million were not repeated.

**Open.** The drain of small files stays near 8,000 objects a second; the faster store did not raise it. The
profiles of the leader and the storage servers are flat, apart from wake-ups and the allocator.

## Supported interfaces only

**Conclusion.** Built in 00858ee, and reverted. Without `lsm-tree`'s hidden interfaces, reads wait for manifest flushes again. A command can
wait for about ten of them, which would pass 5 s on a disk that takes 0.5 s for each. Leaving those interfaces therefore needs another store.

| Hidden interface | Replacement |
|---|---|
| Reading a checkpoint's tables without the tree | `get` and `range` at a pinned sequence number. They take the lock that each ingestion and compaction holds while it flushes the manifest. |
| A snapshot as files | Pages of rows, which a backup uses too. The receiver compresses them again. |
| Counting a key's versions, for weak tombstones | Ordinary tombstones, and still none for a row that no checkpoint holds |
| The checksum writer | `xxhash-rust`. The manifest check still knows two file names of the library's format 3. |

`measure_store` on an 8-core virtual machine, three alternating runs each, in their order. The machine was noisy.

| | Hidden | Supported |
|---|---|---|
| 3 million creates, thousands a second | 54, 36, 52 | 30, 33, 48 |
| Lookup, median | 7, 13, 12 µs | 15, 10, 10 µs |
| Lookup, maximum | 0.3, 16, 0.8 ms | 34, 40, 31 ms |
| An empty replica votes, under load | 39, 65, 43 s | 43, 45, 46 s |
| Each `fsync` delayed by 100 ms: 1 million creates, thousands a second | 57, 76, 53 | 41, 35, 34 |
| The same: p99 | 107, 107, 108 ms | 519, 528, 528 ms |
| The same: maximum | 115, 115, 122 ms | 1.02, 1.03, 1.04 s |

Not measured: the tombstones' effect on queue scans, and a snapshot of 100 million files. No remedy for the stall was found within the supported
interfaces. A leader could resign when it stops applying, but its service threads would still wait for the lock.

## The start-up probe

The first design only asked a majority of the other voters. With five replicas that misses a quorum that is
still forming: a follower acknowledges an entry, loses it, and probes three replicas other than the leader;
a second follower then acknowledges, and the entry commits with two copies. A test reproduces this, and
votes have the same flaw. Options considered:

- Wait for all replicas: five would then tolerate no more than three do.
- Give acknowledgements a lifetime, and wait it out: needs clocks, and stops a cluster with slower flushes.
- Do not vote until a leader has repaired the replica: deadlocks after a power loss with one replica down.
- Fence the replicas that miss the probe until their next election. Chosen: it needs no clock, and costs an
  election only if the missing replica is a live leader.

The probed log ID may name an entry that its only holder never flushed, so a replica that is behind and has
no leader repeats the probe. Removing the fence or the vote restriction makes tests fail.

`override_startup_probe` is off because a test loses a committed command with it. It is for a cluster whose
other replicas are lost, when the restarted disk is known to be current. That test also hit an assertion in
openraft, which remembers the commit of entries that it lacks and applied it to their replacements. A
follower now ignores a commit beyond the entries that it was sent.

## A corrupt block on the leader

Only a command's failed read stopped a replica. A query's returned `EIO`, so one bad block on the leader made its files
unreadable until a command happened to need it, although the followers had intact rows. Found by reading; a test with one flipped bit
showed that the replica kept leading. Any failed read now stops the replica, and its caller is sent to the next leader.
