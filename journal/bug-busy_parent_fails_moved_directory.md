# The new path of a directory gave `ESTALE` while its old parent was busy

**Found by.** An independent tester (a model).

**Symptom.** After another mount's `mv old/job new/`, each `open` of `new/job/data` failed while eight processes created and deleted files in `old`. 0.3.0 has the bug too.

**Cause.** To move its entry, the kernel tries the old parent's lock, but does not wait for it.

**Partial fix.** If a move is still blocked after 1 s and the old name no longer exists, the mount looks that name up, so that the kernel drops its entry.

**What remains.** An entry that is in use cannot be dropped, so it [moves only once that lock is free](bug-busy_parent_keeps_old_parent.md). So does one whose old name exists again.

**Test.** `moved_directories::directories_follow_a_rename_out_of_a_locked_parent`, which failed without the fix.

**Cost.** The first such call takes up to 2 s.
