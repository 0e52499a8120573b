# An `rmdir` beside another mount's rename hid a live directory

**Found by.** An independent tester (a model).

**How it showed.** One mount called `rmdir spool` during another's `mv spool spool.old; mkdir spool`. On the first mount, `spool.old` then listed as empty, and its files gave `ENOENT`.

**Cause.** The kernel had looked up the old directory, but the request has only the name, so the leader removed the new one. The kernel then marked the old one as deleted, for as long as it cached the inode.
A `rename` onto a directory does the same.

**Fix.** The mount sends the directory from the thread's latest lookup, in the new requests and commands `RemoveDirectory` and `ReplaceDirectory`. They fail with `ESTALE` if that directory would
still exist afterwards, and the kernel then repeats the call. Concurrent replacements of one directory get no such error.

**What remains.** The same limits as for [concurrent renames](racing_renames_both_succeed.md). A worker that replaces one of 0.5.0 during the call does not know the directory.
The simulator does not send the new requests.

**Test.** `moved_directories::removal_beside_a_remote_exchange_keeps_the_other_directory_usable`, `removal_of_an_expected_directory_fails_while_that_has_another_name`.

**Cost.** Two more requests and commands in format 4.
