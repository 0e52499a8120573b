# Disk errors

**Conclusion.** Every lasting read error is damage. The engine turns unreadable bytes into zeros, so that the checksum alone decides, and
each target keeps a list of damaged replicas until they are repaired. Version 0.1.0 took only `EIO`, `ENODATA` and `EBADMSG`
for damage, and forgot a repair that failed.

## Measurements

Two servers, one on XFS on a loop device over a FUSE file that injects errors. One run each; the counts are the device's.

| Fault | 0.1.0 | Now |
|---|---|---|
| One bad sector in data, 8 MiB read | 10 failing reads | 2 |
| One bad sector in a checksum table | 515 | 3 |
| An inode corrupted with `xfs_db` | Nothing logged, `fsck` clean, never repaired | Found at the start, listed by `fsck`, repaired without a read |

The old fallback read each block with its checksum through the page cache, so all 256 blocks of a blob hit the table's
sector. The new one reads pages with `O_DIRECT`, and remembers those that failed.

**Wrong guess: a repair's new copy is readable.** The cluster test broke the head segment too. Its open descriptor kept
taking writes that no read could open, so the repair reported lost data while the other copy was intact. The log now
leaves such a segment, and a repair copies twice before it concludes.

## Options that we rejected without building them

| Problem | Chosen | Rejected |
|---|---|---|
| A corrupt tail entry | Load it as a damaged payload, which commits as corrupt data | Fetching it before the load blocks the whole replica while the other copy is down. Declaring it committed breaks a later epoch that selects a history without it. |
| Checksum gap before a write | Combine the block checksums with a table, and compare | A second pass over the data costs the write stage as much as the first. `crc_fast::checksum_combine` builds its matrices in every call. |
| Index pages of 4,100 bytes | Two alternating checksum tables for each 1,021 pages | Slots of 8 KiB double the index. With one table, a torn sector costs 1,021 pages. |
| Corruption that looks like a torn write | Flush the watermark when the log pauses; otherwise it is a rollback | Distrusting every disk with a torn batch would make objects unavailable after an ordinary power loss. |

An unreadable sector now always costs the two blocks that its page overlaps. The earlier tests expected one, because their
disk failed at the granularity of bytes, which the kernel does not.
