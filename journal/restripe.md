# Restripe through backed objects

**Conclusion.** A restripe swaps the layout first, and then fills the new objects with extents that lose to every write. It
therefore ends at any write rate and needs no second commit protocol, but cannot be aborted after the swap.

## Problem

A migration moves replicas, and a replica keeps its object's stripe. Another stripe count or size needs other
objects, and each of them takes bytes from many old ones. Versions of different objects are incomparable, so
the catch-up that migration uses does not apply. A restore from the archive has the same shape.

## Options

Only post-copy was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Pre-copy, with a cursor per (source, destination) pair | 32 x 32 cursors and subscriptions. Its mirror phase needs a write set that spans objects, so it needs a second commit protocol, and it ends only if the copy outruns the writes. |
| Post-copy, with fills clipped to unwritten bytes | The clip must see the tail and the index atomically, which puts a disk read under the primary's lock. |
| A tombstone for each hole that was checked | 200,000 mutations for an empty 200 GB file with 1 MiB units. One durable offset per object does the same. |
| **Post-copy, with fills that lose to every write** | Chosen. It costs the ability to abort after the swap. |

The swap needs the exact size and the last version of each object. A seal already collects both, so a restripe
forces a seal and swaps in the command that ends it.

## Wrong guesses

| Guess | What showed it | Change |
|---|---|---|
| `st_blocks` is the sum of what the objects store | 417 of 6,000 simulator seeds: it fell after a restripe | An append's overflow was counted twice, and the restripe drops the second copy. An object now counts only the bytes of its own stripe. |
| One complete replica of an old object is always within reach | A read stalled for over 5 s behind one failed link | The standby and its replacement are read together. |
| A reader can wait for a chunk of 1 MiB, and a second replica may be asked after 400 ms | 1 of 6,000 seeds: on a slow link, small reads caused 3.7 MB of fetches and one took over 5 s | Chunks of 256 KiB, and a delay of 1 s. |
| A punch that an old object refuses can be split by the cached layout | 1 of 6,000 seeds lost a punch | After a release that layout has no objects. The punch now restores the file first. |
| The layout lock always keeps the old object for a retry | 1 of 1,000 seeds: the session had expired | Not solved in 0.1.0, where the call fails: sending the write again could undo a newer one, and keeping the old objects past the session would block drains. The write's outcome [now outlives the object](late-writes.md#the-outcome-of-a-write-to-a-freed-object). |

## Measurements

One machine with 32 cores, at a load average of 50 to 190 from other work, so the spread is wide. All data was
verified. The commands are scenarios of the `migration_benchmark` example. These runs used chunks of 1 MiB.

| Scenario | Restripe | Plain migration |
|---|---|---|
| `hot-file overwrite`: time / (size / copy rate), under writes at twice that rate | 0.68, 0.99, 0.68 | not run |
| `hot-file extend`: the same | 1.06, 1.30, 1.76, 1.27, 1.15 | 2.29, 2.22 (its limit covers both copies) |
| Write rate during those runs, of 128 MiB/s | 127.8 or more | 127.8 |
| `swap-latency`: median over 20 swaps of the slowest write, ms | 33, 32, 30 | 22, 26, 18 |
| The same without a swap, ms | 13, 15, 8 | 12, 12, 11 |

A ratio below 1 arises because overwritten chunks are not copied.

A sparse 200 GB file on 32 stripes with 10 to 16 MB of data, under writes across its range, in a debug build:
a migration took 0.36, 0.52 and 0.40 s. A restripe to 12 stripes took 0.51, 0.86 and 0.81 s, and its slowest
call 125, 84 and 143 ms.

## A slow backup

One of 100,000 simulated seeds stalled a read for over 5 s beside a fill. Its trace showed the whole file's fills starting
at once: the window followed only the primary's link limit, and the slow link was elsewhere. With one backup limited to
1 MiB/s, a write behind the fill took 8.0 s in virtual time. The window now follows the fills' commit latency, and that
write takes under 1 s. The change alters the seed's schedule, so the seed itself cannot confirm it. The effect on a
restripe's duration beside saturating writers was not measured.

That read was also refused three times at its reply, because seals and unseals raised the generation while it fetched
its chunk. Answering it anyway would mix newer bytes with an older end of file, so that rule stays.
