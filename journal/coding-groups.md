# When a file gets groups, and how coded data fills a pool

**Conclusion.** A file's code is chosen with its first objects, and its groups with its first large write. In a nearly full pool, a
writer waits for frees before it takes a narrower code or goes inline. The figures below are from the in-memory system tests
(`space::coded`), in virtual time. No speed was measured.

## Allocation

| Option | Result |
|---|---|
| Groups with the first wide component (an uncompiled draft) | Not built. Under `setstripe -c 4` every small file would get shards, and so would a checkpoint of small records. |
| Groups with the first write of two fragments after 4 MiB | Chosen. It shares the generation of a new component. Later it takes a generation, but no barrier. |
| One group first, and more as the file grows | Chosen later, in two steps. A file of 5 MiB on 8 servers has 6 shards instead of 24. The other groups come with the first large write after 64 MiB, which a checkpoint makes at its start. |

The code must come first, because it decides the objects' copy count. The first version did not also raise the smallest write set:
34 of 5,500 simulator seeds acknowledged a write of a file with two parities on two disks.

## The offered space

Free space counts at the code's ratio only where whole groups fit, and otherwise at the copy count. On five pools (6, 8 and 16 equal
targets; 3 small and 3 large; 2 small and 6 large), one wide file got 97 to 101% of the offer, and six narrow files 96 to 105%. That was
before the changes below; the test requires 90 to 110%.

## Overwrites in a nearly full pool

The case is 8 targets of 32 MiB at 86% of the offer, of which one is lost and rebuilt. Then every file is overwritten. Each row adds to the last.

| Change | 3 wide files | 12 narrow files |
|---|---|---|
| Frees after 2 to 4 s, or within 0.5 s at the pool's limit | `ENOSPC` | not reached |
| Early frees below 1/8 of a target's capacity | passed once, failed once after unrelated changes | `ENOSPC` |
| A write to a full member waits 4 s | passed | `ENOSPC` |
| Fragments leave 1/32 of a target to references | `ENOSPC` | not reached |
| A writer waits 1.5 s for a newly full shard | passed | passed |

The wrong guess was that references lacked room. The cause was feedback: garbage filled a shard for a moment, the next writes took a
narrower code or two copies, and those kept their extra space. The last change was not tried alone.

**Open.** A shard is rebuilt whole. One file at 86% of that pool has shards of a quarter of a target, and one of the three lost ones
found no room. More groups would fix that, at a cost for every large file.
