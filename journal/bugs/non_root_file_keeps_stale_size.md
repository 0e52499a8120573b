# The kernel kept an old size for every file that root does not own

**Found by.** An independent tester (a model).

**How it showed.** Old sizes and a false end of file. After a paused worker, an `RWF_APPEND` write overwrote fsynced bytes of another mount. The log had "cannot refresh the kernel's attributes: Stale file handle".

**Cause.** The secret directory had the owner of the refreshed file, so the kernel requested its ACL, and the metadata service answered `ESTALE`. `abandon_refresh` then recorded a size and a mode that the kernel never got. Nearly all tests ran as root.

**Fix.** The mount's user owns the directory. `abandon_refresh` is gone: a failed refresh fails the calls that wait for it with `EIO`, acknowledges no recall, and is repeated.

**Test.** `own_calls::kernel_follows_the_size_and_the_mode_of_a_file_that_root_does_not_own`. The mount suite's shared directories and worker tests now run as an ordinary user under root squash, except those of ACLs, permissions and `find`.

**Cost.** None.
