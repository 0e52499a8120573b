# A replica never rejoined with its original disk

**Found by.** An independent tester (a model).

**Symptom.** A replica ran on an empty disk, and then got its original disk back. It stayed down in `status`, and `wait` never returned. Another tester reported it as `old_metadata_disk_never_rejoins`.

**Cause.** The empty disk's new ID had replaced the old one, and the leader added a replica at a member's address only if it was empty.

**Fix.** The leader also adds one whose log is not ahead of its own, and whose membership has a current member. That excludes a directory from before a restore, whose log is unrelated. A directory that predates the replacement of every member must still be emptied, as its log says.

**Test.** `a_disk_that_an_empty_one_has_replaced_can_replace_that_again` in `crates/consensus/tests/raft/membership.rs`.

**Cost.** None.
