# A new worker's `rmdir` hid a live directory

**Found by.** The source of the fix for [an `rmdir` beside a rename](racing_rmdir_hides_live_directory.md).

**How it showed.** A worker was killed between the lookup and the `RMDIR`, while another mount exchanged two directories. The entries of the remaining one then gave `ENOENT` on that mount.

**Cause.** Only the old worker knew which directory the kernel had looked up. A new worker also missed that its first lookup was the target of a `rename`, so that [both of two renames](racing_renames_both_succeed.md) could succeed.

**Fix.** Each thread's latest lookups are a handover record.

`ESTALE` for a removal without a known lookup would need no record. It was not built: a resent request may already have taken effect, the error uses up the kernel's one repetition, and it does nothing for the two lookups of a `rename`.

**Test.** `moved_directories::removal_by_a_new_worker_after_a_remote_exchange_keeps_the_other_directory_usable`, `next_worker_recognizes_the_target_of_a_rename`.

**Cost.** Two updates of a record in shared memory for each component of a path, and up to 16,384 records.
