# One flipped bit kept a whole server from starting

**Found by.** An independent tester (a model).

**How it showed.** A flipped bit in the index's header aborted the server at each start. One in the version of `stripefs-target`, or the
loss of that file, made it refuse to start.

**Cause.** redb has no checksum for its region geometry and its choice of commit, and panics on the pages that it then reads. The other two cases were taken for an
operator's mistake.

**Fix.** The engine checks both before it opens the index. A version whose checksum is that of a known
version, and an index and watermark without `stripefs-target`, count as corruption. The server omits such a target.

**Tests.** `no_flipped_bit_in_the_header_of_the_index_causes_a_panic` and `a_flipped_version_or_a_missing_superblock_is_corruption`.

**Cost.** None.

The bit that selects the commit slot after a crash has [its own entry](previous_checkpoint_loses_writes.md).
