# Two bad blocks cost a whole decodable codeword

**Found by.** An independent tester (a model).

**How it showed.** One flipped bit on each of two disks, at different offsets of a 4+1 codeword, was never repaired. After a migration 512
KiB gave `EIO`.

**Cause.** Syncs, and reads of several fragments, decoded only whole fragments.

**Fix.** If too few whole fragments are readable, the range is halved until each part decodes or is one block. A whole fragment must then
match the checksum in its reference.

**Tests.** `corrupt_blocks_at_different_offsets_of_a_codeword_are_all_repaired`.

**Cost.** A read of an undecodable codeword makes about seven more rounds of requests before it fails.

**A rebuild that needs overwritten bytes.** A rebuild needs every block of a fragment, also one that no slice refers to. A reviewer (a model) found that. Such a sync
now causes a repack once every byte of the file is readable: `a_rebuild_ends_once_the_lost_bytes_of_a_codeword_are_overwritten`.
