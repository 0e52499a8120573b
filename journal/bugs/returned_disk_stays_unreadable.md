# Files gave `EIO` although a disk with a complete copy had returned

**Found by.** An independent tester (a model).

**How it showed.** Both servers of an open file started with empty disks, and one then got its original disk back. The file stayed
unreadable.

**Cause.** At the first registration the other server still counted as up. So the controller made a write set of that server's original
disk and the new, empty one. It was never activated, but nothing could prove that once both were gone, and each later epoch had to
fence it.

**Fix.** After a member's server has registered without its disk, the failover waits for a heartbeat from a surviving member.

**Test.** `one_original_disk_suffices_after_both_servers_have_started_with_empty_disks`.

**Cost.** That failover starts up to 0.35 s later.

**Limit.** If the survivor does send a heartbeat, the new write set may take writes. The loss of both of its disks is then a loss of
all copies.
