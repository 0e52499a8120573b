# A pending move undid a local rename in the kernel's cache

**Found by.** An independent tester (a model).

**Symptom.** With root squash, after a worker's replacement, `getcwd` returned a renamed directory's old name.

**Cause.** The mount answered its own lookup from the path of a pending move, which a rename had outdated since.

**Fix.** It first looks up that name as the caller, and drops the move unless it still finds the directory.

**Test.** `moved_directories::pending_move_does_not_revert_a_later_local_rename`, which failed without the fix.

**Cost.** One lookup for each pending move.
