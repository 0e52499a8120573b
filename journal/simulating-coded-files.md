# Simulating coded files

**Conclusion.** The simulator compares every live reference with the disks about twice a second, and requires that it lacks no more
fragments than disks were lost. Reads alone would not do: parity hides the first lost fragment, and the next sweep rebuilds it. Each of
16 removed rules makes a seed fail. 24 seeds took 25 CPU seconds, against 19 before coded files (one run each, on a loaded machine).

## What it found

| Finding | Fix |
|---|---|
| A reference with two parities was acknowledged on two replicas, in about 1 of 160 seeds. | A write set needs m + 1 members. |
| A write to a full object never failed while sweeps raised the generation. | The wait for space survives a generation. |
| A fill never finished if each piece took longer than the interval between sweeps. | The fill keeps its codeword. |
| `ok-to-stop` permitted a stop after which a new leader could not verify its state. | It refuses that. |
| In a fair queue, each small item of a client restarted the wait of its large one: a fill took 8 s on a saturated link. | The large item keeps its wait. |
| `fsck` on a new primary reported fragments that its predecessor had freed. | It omits codewords that the tail overwrites. |
| Space was offered on targets with under 1 MiB free, which take no replica. | None is offered unless two domains have more. |

## What failed first

- **Two lost disks were permitted, but hardly occurred**: none of 200 seeds had a degraded codeword after two. A fault that empties
  two servers at once gave 34 such samples in 200 seeds, and the test of the fixed seeds requires one.
- **Three removed rules went unnoticed** under the usual faults. A fenced fill needs sweeps every 20 to 300 ms and a slow disk. An
  early listing needs a primary that hears the leader later than the shards do. A skipped restart sync was hidden by a second
  check, which kept `status` degraded.
- **A failed disk is not a lost one**, an admitted clone holds fragments, and an automatic repack can start beside any check of an
  idle file. Each made a checker report a false violation.
- **A codeword that cannot be decoded can still be readable**, if its live bytes are in surviving data fragments.

**Not removed by any defect:** the refusal to end a sync after its server has registered again.
