# Backed objects count their source's data as extents

**Decision.** A backed object commits its source's map as extents without bytes. They only count. What a read returns still follows from the backed range.

## Problem

Only the source knew where a backed file had holes. So a write into a hole looked like an overwrite, and a punch freed nothing: a file with 62 stripe units of data
reported 60, and one of 6 MiB reported 30 MiB. [Two fixes](bugs/quota_omits_unfilled_bytes.md) that fetched the map during `stat` had failed.

## Options

| Question | Choice | Rejected by reasoning, not built |
|---|---|---|
| What the extents mean | They count, and `map_range` and reads omit them. | They replace the backed range. Each reader of the index that overlooked them would return zeros instead of a wrong count. |
| Their format | A fill without data, which no earlier version has stored. Only the mutation is a new variant. | A counter in the replica's row, whose format is frozen |
| Who knows that the map is complete | The leader, which sets the backing's bytes in the record to zero. The existing formula is then exact, also in old mounts. | Each object. Its attributes and its reply to `stat` have no field for that. |
| When the map is made | 0.5 s after the swap, beside the fill | At the first write, whose `stat` would then race with the map |

An unfilled extent loses to a fill of any sequence, because reads fill chunks before the map arrives. A file that nobody has changed since the swap gets no
new generation at the end of the map.

## What failed

**One mutation for each range.** The restore of a file with 20,000 extents, which takes 20 s on a disk with 1 ms per change, then exceeded its test's limit of 30 rounds
of about a second. A mutation now has up to 1,024 ranges.

## What remains

The estimate stays for the time of the map, which needs the source, and until an upgrade is finalized. The reply to `Configure` counts unfilled bytes too, so the
leader asks a backed object separately how much it has filled.
