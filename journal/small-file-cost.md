# The leader's cost of a small file

**Conclusion.** An idle open file takes a sixth of its earlier memory, and a cold scan of a tree is about twice as fast.
The rates of creating, reading and deleting small files barely moved. A second Raft entry in flight gained nothing and a read during the `open` did not work, so both are reverted.
So is a quorum round that confirmed the reads of the next 50 ms, because it depended on a clock.
A first write still ends the fourth flush in sequence.

All runs had 8 servers and 4 mounts on tmpfs, on 16 CPUs of a virtual machine with a load average of 40 to 200 from builds, without LTO.
One binary's rates differed by up to a factor of 2, and its warm `du` by 4. "Before" is 8e4ad8fc.

## The profile

64 processes created 12,800 files, wrote 1 KiB to each and kept them open. That took 1,280 µs of the leader's CPU time for each file, and the close and seal 400 more.

| Share of the leader's samples | Create and write | Close and seal |
|---|--:|--:|
| Context switches and wake-ups | 18% | 15% |
| Allocation and `memmove` | 8% | 6% |
| The largest other function | 1.5% | 2% |

The time follows the count of messages, commands and thread hops, and no function dominates. The goal of 100 µs is what
[a bare create](metadata-store.md#100-million-files) costs with 512 in flight, so it needs a file's first write to cause no further request or command.

## Changes

| Change | Its own effect |
|---|---|
| An unsealed file that only waits for its seal or sweep has three timestamps instead of a task | With 25,600 files, the leader grew by 6.0 KiB for each instead of 38.2, and its idle CPU time fell to a third. A follower grows by 2.4 to 2.9 KiB, for the store's buffers. With 102,400 files it grew by 3.3 KiB, and a follower by 1.4. One run each. |
| `opendir` leases the first page, and a scan leases each page's files at its first miss | Two requests for each directory instead of five |
| A revocation ends the retention of a closed file | Its seal causes no layout request. Not timed. |
| The Raft log stores each entry's offset | Removes a scan of the whole log, ten times a second. Not timed. |

Together, in three alternating runs. "After" also had the three changes that are reverted. mdtest-hard ran with 16 ranks and 1,920 files.

| Per second | Before | After |
|---|--:|--:|
| mdtest-hard write | 416, 624, 477 | 634, 616, 544 |
| mdtest-hard stat, before the seals | 1,928, 1,948, 2,093 | 2,705, 1,821, 1,714 |
| mdtest-hard read | 1,512, 1,854, 1,703 | 1,660, 1,717, 1,798 |
| mdtest-hard delete | 475, 622, 466 | 636, 306, 750 |
| Cold `du` of 4,000 entries, nine in a directory | 1,350, 937, 596 | 2,356, 1,555, 1,367 |
| Warm `du` | 4,202, 13,180, 16,054 | 18,504, 9,591, 16,714 |

With 25,600 open files, the slowest call after a kill of the leader took 3.7 s, against 2.3 before. After a kill of a server it took 1.0 s, against 2.9. Those are single runs.
With 102,400 files it took 6.1 s after a kill of the leader, and 0.9 s after that of a server. [The cause is in the mounts](bugs/failover_with_many_open_files.md),
and 0.4.0 has it too. It is now fixed, except for appenders and mappings.

## Reverted

**One quorum round for the reads of 50 ms**, for which a new leader waited (739f8359). It depended on the leader's boot clock. With a frozen clock, as in a
paused virtual machine, a deposed leader gave stale reads for up to 48 ms. Kills, stops and pauses of processes had not shown that: two mounts got no stale name or
attribute in 230,000 checked reads during 40 of them. The first response was to add the assumption to the guarantees, which fixed nothing. Each read again waits for a round that starts after its arrival, and concurrent reads share that round.
`a_deposed_leader_with_a_frozen_clock_answers_no_read` fails with the 50 ms.

| Cost of the revert, as measured when the sharing was added | With the 50 ms | Without |
|---|--:|--:|
| A follower's CPU time for each `stat` of mdtest-hard | 42–68 µs | 141–229 µs |
| Median uncached `getxattr`, by an independent tester (a model) in a development build | 187, 155 µs | 695, 804 µs |

Reads under a lease need no round, and neither does a request for a lease on unchanged files. Each failover is up to 50 ms shorter.

**Two entries in flight** (the commit "Replicate one Raft entry while the previous one is applied"). The guess was that a create waits for the entry before it.
mdtest-hard wrote 513, 581 and 582 files a second, against 600, 522 and 525 with one, at the same CPU time. Requests to a follower remained sequential.
It was not measured with slow flushes, or with enough calls to saturate the apply thread.

**Reading a small file while its `open` waits for the commit** (removed by "Do not read a small file during its open"). The client needs the layout earlier than
the reply, which is one more request. One process read 73 to 170 files a second with a median of 97, against 111 to 144 with a median of 119 (six passes each).
Its test in virtual time never showed the overlap either, so those figures do not refute the idea. A layout without the permit of an open
gives no access to data. The leader would have to send that permit before the commit, in a reply of its own.

## Not built

| Design | Would save | Obstacle |
|---|---|---|
| A pool of files with activated objects | Two of four flushes, and one request | A prepared file has no owner in its label, and a restore from a backup that lists it as unused must not delete it. `setstripe` must drop its objects. |
| The first bytes in the create | Three flushes | `open` returns before the bytes exist, so it would return before its commit. |
| The allocation in the create's command | One flush | Empty files would get objects, and then refuse `setstripe`. |
| Opening the next files of a listing in advance | Most commits of `cat *` | [A dead mount retains files that it never opened](bugs/busy_dead_mount_retains_other_users_files.md). |
| One command or `Configure` call for many files | Part of the seal's 400 µs | None. Those commands already share entries. |

**Warm trees** need no server. A `stat` at depth 4 is ten FUSE round trips, and took 627 µs in one run and 110 in another. Pinning the caller and the session threads
to one core gave 103 to 107 µs in the second, so that run had them together already. In the first, 60% of the mount's samples were wake-ups.
Fewer round trips need timeouts in the kernel, [which a pause extends](small-files.md#directories-in-the-kernel).
