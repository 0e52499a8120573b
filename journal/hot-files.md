# Hot files

**Conclusion.** A migration forwards new writes and then mirrors them, and so ends in 0.7 to 1.1 times size / copy rate.
Resync passes alone did not end under writes at twice that rate. If the destination is too slow, the migration backs off, and
writers keep 99 to 100% of their rate.

A file may be written faster than its migration copies it. All figures are from `migration_benchmark`, with data in
`/dev/shm`, on a 32-core machine under other load (load average 90 to 200). Each is one run unless it is a range.
The variants were temporary switches, and are not in the code.

## Iterative resync against forwarding plus mirroring

Writers wrote 128 MiB/s, and the copy was limited to 64 MiB/s. The time is in units of size / limit.

| Design | Overwriting 512 MiB | Extending |
|---|---|---|
| Resync passes alone, until one copies at most 8 MiB | Not done after 90 s (11 x), in two runs | Not done after 90 s |
| Four resync passes, then mirror | 3.65 x | Not done after 90 s |
| Forwarding, then mirror | 1.08 x | 2.06 x |
| The same, once the copy's I/O class no longer held it back ([io-classes.md](io-classes.md)) | 0.71 to 0.75 x | 1.07 to 1.10 x |

The first three rows used the same I/O classes; the second run of resync alone used the later ones. Each resync pass
copies what was written during the previous one, so the passes grow or stay level. With forwarding, overwrites even
shorten the copy, because a replaced extent is never read.

Two wrong guesses cost time here. The extending file first took 2.16 x, and the limit was blamed, because it counted
both copies of each byte. It now counts the file's bytes, as a restripe's does, but the result stayed at 2.06 x: the
throttle was the tighter bound. And passes were repeated until one skipped nothing. In a drain under 512 writers every
pass skipped a little, and these passes took 0.9 s of the 3.1 s of copying. A pass that halves the lag now suffices.

## When forwarding is not enough

Writers wrote 100 MiB/s to destinations with links of 50 MiB/s.

| Policy | Writers' rate | Slowest write | End |
|---|---|---|---|
| Always mirror after four passes | 80% averaged over 60 s | 1.35 s | Not within 60 s of writes |
| Back off | 99 to 100% | 0.4 s | Backs off after 3.5 to 4.3 s; ends after the writes |
| Forced | 19 to 24% | 2.0 s | 1.4 x size / link rate overwriting, 1.7 to 2.0 x extending |

A pass over a slow link is long, so the verdict counts seconds rather than passes.

## Slow or merely busy

A cluster whose writers saturate every server also has lagging destinations, and waiting would never help. These tests
for a slow destination were considered and not built:

- **It absorbs less than is written.** That is true of any busy destination.
- **It stores less in total than the source does.** Four lightly loaded sources that feed one slow destination pass this.
- **Its disk is rarely idle.** A slow network leaves the disk idle.

The chosen test compares the target's total rate, for all files, with the writes that move to it. If it could carry them
alone, it is mirrored and the file gets a fair share, as it will after the swap.

The policy does not see writers that are slowed during the copy phase because forwarding saturates the *source's* link.

## One object of many

At 400 servers, drains backed off for as long as the checkpoint ran, because one destination of a 32-object file took 35% less than
its source had ([full-size.md](full-size.md)). The slowdown was measured per destination. It is now a part of the whole file's rate.

That alone would accept a destination of any speed if it holds a small part of the file, and a job that ends with a barrier would then
run at that speed for good. So a destination that costs its own writers over half still counts in full, and is replaced. We chose
the half by argument, and did not measure other values. Writers that visit all objects in turn slow down together, which no
prediction from the copy phase shows; the mirror phase therefore compares the file's rate with its rate before.
