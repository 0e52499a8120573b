# `sendfile` and extending writes to one file waited for each other forever

**Found by** `last_page_keeps_the_writes_that_commit_while_the_inflation_ends`, which did not end: in each of five runs, at least
four of its 12 files hung within 14 s.

**Cause.** A refresh that raises the size parks the reads of the last page until the kernel has the new size. The mount assumed that the
kernel sets the size before it waits for a page, as `fuse_change_attributes` does in the sources that were available. On Linux 7.3.0 all four
calls of the refresh waited in `invalidate_inode_pages2_range`, below `fuse_change_attributes_i`. The source of that version was not available,
so the order is inferred from those stacks and from the effect of the fix.

**Fix.** If a refresh has not ended after 0.1 s while a request holds pages, and the kernel's size is lower, the mount raises it with a
notification, which sets the size first. A new call of the refresh then finds no change of the size, and returns. This also covers reads that
wait for an unknown size or for the cluster.

**Test.** The same test.

**Cost.** Calls on that file wait 0.1 s when the race occurs.
