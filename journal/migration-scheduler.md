# The migration scheduler

**Conclusion.** A copy takes all of its slots at once, and never waits for a less urgent one. Small sealed files skip the
mirror phase. A rebalance plans once, with a quota for each target. The goal of draining 20,000 objects a second is missed:
the leader's apply thread alone bounds a drain near 10,000.

Draining a server means up to a million migrations, and a rebalance thousands at once, beside applications.
All figures come from `migration_benchmark` on one 32-core machine at a load average of 75 to 190 from other
jobs, and are single runs. Elapsed times there say little, so the comparisons use CPU time. An alternative
without a figure was considered and not built.

## Slots

The first version took one semaphore per target in ascending order, from a window of 256 files. A file then
held slots on idle targets while it waited for a busy one, 256 such files stopped the whole queue, and a drain
had no precedence over a rebalance.

Now a copy takes all of its slots at once, and waits in the queue of one target that has no room.

- **Priority.** Preemption would need a running copy to stop. Instead only copies that are at least as urgent
  count against a request, so none waits for a less urgent one. Strict priority would hold a `migrate` for the
  whole of a drain, so each priority keeps one slot.
- **Wide files.** The 32 targets of a file may never be free at once. Reserving slots can deadlock, so after
  eight misses a file may double its targets' load.
- **Memory.** The queue is in the store, and only a window of it has tasks. When the window is full, a file
  behind 128 others for one target leaves it, so the scan reaches the files of other targets.
- **Rate.** Only the start of a migration is limited, and only while clients send requests. A limit on all
  commands would also delay the clients of a file that is between its swap and its activation. The limit of
  500 a second is a guess: no run compared other values.

## Small files

`small-files --file-count 50000 --keep-leader`, in microseconds of CPU time per drained object:

| Version | Metadata leader | Follower | Each old server | Each new server |
|---|---|---|---|---|
| Begin with the mirror epoch: 5 commands, 2 activations | 470 | 180 | about 500 | 300 |
| Swap a sealed file without a mirror: 3 commands, 1 activation | 335 | 130 | 270 to 340 | 230 |
| Also shared thread wake-ups, cached rows per log entry, presized buffers | 335 | 115 | 190 to 220 | 160 |

**Wrong guess: starting at the mirror is the short path.** It skips the copy phase, but an epoch costs more than
a copy of 1 KiB. A sealed history cannot grow, so the mirror proves nothing that the activation after the swap
does not check anyway.

Swapping first and copying afterwards would need two commands. It was not built, because every moving object
would count as degraded, and an abort could no longer leave the old layout.

**Thread wake-ups** were 36% of a storage server's samples: each cached read woke a blocking thread. With one
thread on its way at a time, a server's system time fell from 120-170 to 60-70 µs per object, and from 195 to
105 µs per created file.

**Wrong guess: repeated reads of the server rows dominate the state machine.** Caching them gained about 10%.
The rest of its profile is flat: allocation, key comparison and the persistent tree. An inline key prefix in
that tree was added afterwards and not measured by itself.

**Open.** A follower's 115 µs are mostly one thread, which bounds a drain near 10,000 objects a second at this
load. Each of a drain's files still gets its own migration record and three commands; one record for a batch
is the next step. A new small file costs five commands and two calls from the controller.

### 20,000 objects a second: missed

No change made the drain faster. It is bound by CPU time that is spread over all nodes. These runs had the whole cluster on one 8-core
virtual machine, without LTO, on which an object costs twice the CPU time of the table above. The ranges are of two or three runs.

| Build | Files | Objects/s | µs for each object: leader | Follower | Source | Other old server | Destination |
|---|--:|---|---|---|---|---|---|
| a02e94c | 24,000 | 2,350 to 2,550 | 630 to 690 | 220 to 230 | 270 to 290 | 380 to 410 | 550 to 600 |
| With labels on the targets; 1,024 files at once instead of 256; the owner is read only for a label | 30,000 | 2,250 to 2,280 | 670 to 700 | 220 to 240 | | 410 to 430 | 620 to 640 |
| Also a fetch's credit by its object's size instead of 4 MiB | 30,000 | 2,170 to 2,180 | 700 to 730 | 240 to 250 | | 430 to 440 | 630 to 660 |
| Also no queue in an idle pacer | 24,000 | 2,080 to 2,270 | 700 to 740 | 240 to 260 | 300 to 330 | 450 to 480 | 670 to 730 |

**Wrong guesses: the slots, the source's read credits, or the pacer's lock limit the rate.** The first two changes were reverted.
One run with 100,000 files, before any of them, reached only 1,440 a second.

At 2.5 ms for each object, the goal needs 50 of these cores. The leader's apply thread takes 94 µs, which alone bounds a drain at 10,600 a second.

| Part of the leader | Samples |
|---|--:|
| The reconciler's steps, of which reading the record, planning and sending are 9 or 10 points each | 34% |
| Applying three commands | 17% |
| Writing checkpoints | 9% |

On the other old server, system calls are 36%. Loading and updating migration records is under a tenth of the apply thread, so a drain without them gains little.
The goal needs one task, one copy, one `Configure` and one command for a batch of sealed files. That is a second migration protocol, and was not built.

### The pacer beside busy clients

The pacer compared each quorum round with the fastest of its term, so latency that clients caused drove it to its floor. It now compares with the
mean at its lowest rate. Its one queue also put a drain behind every waiting rebalance; a drain now gets seven of eight starts.
Both are tested with modelled latencies only.

## Rebalancing

**The measure** is stored bytes over capacity. Free space is equal for all targets on one file system, so it
would see nothing to do there. It only caps what a target takes.

**Plan once.** Moving until the reported usage is even would overshoot, since usage lags until the sources are
deleted. A rebalance fixes a quota per target, and one command queues moves and charges the quotas, so a new
leader continues from the same numbers. Sizes come from the servers' listings, because a record does not know
the size of a file that is being written.

**Which replicas.** Taking a target's first replicas would move only old, cold files, each wholly to the new
servers. Each replica instead earns credit in proportion to the target's excess, and moves once the credit
reaches half its size. Doubling 4 servers moved 2,616 and 2,619 of 5,240 MiB, and left 651 to 657 MiB on each.

## Verifying copies under writes

Stopping writes, or keeping a snapshot, would cost applications time or space. Every byte carries its version,
so two replicas must agree where the versions agree, and one that covers a version must not show an older one.
The remaining bytes are reported as skipped; in the simulator 3% of the comparisons had any.

## A queue across a restart

A queued move was aborted at once when no server could take it. That went unnoticed while a restarted server counted as
up for the first seconds of a term. With faster failure detection and the stop notice, a restart of a four-server cluster
aborted 20 of a rebalance's 48 moves in one of three runs. A move now stays queued while any target has been down for
less than 15 s. The rule uses the outage's age and no timer per file, because an idle file's reconciler ends and would
restart its timer forever.
