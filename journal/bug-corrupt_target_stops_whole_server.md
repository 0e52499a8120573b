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

**Not covered.** After a crash, a flip of the one header bit that selects redb's commit slot opens the previous checkpoint. The engine
cannot tell this from an interrupted commit, so the disk then has an older state.
