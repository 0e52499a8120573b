# `munmap_releases_later_lock` (open)

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, plain use: a granted `fcntl` lock is silently released by a later `munmap` or a child's exit, so two mounts hold an exclusive lock.

**Promise.** F5. **Trigger.** A thread waits in `F_SETLKW`, and another thread closes a second descriptor of the file, whose description outlives the `close` (a mapping, or a child with `--fork`). The lock is granted after that `close` has returned, and conflicts. It vanishes when the description's last reference ends.

**Frequency.** 5 of 5 rounds, and 5 of 5 with `--fork`. `--control` and `--local` (tmpfs): 0 of 5. 7b16ad1: 5 of 5.

**Cause (from the source).** crates/client/src/open_file/locks.rs:242: every request sets `holder.handle`, also the unlock of a `FLUSH`. The waiting request keeps the holder alive, and its grant (`record_answer`, :148) does not set the handle again. The `RELEASE` of the closed handle then finds the owner (`list_lock_owners`, :295; file.rs:506) and releases all its locks. The wait is resent each second, so the grant must come within 1 s after the `close`.

**Elsewhere (not run).** The asynchronous `RELEASE` after a plain `close`. The library's `File::close` releases the locks that an owner took through other handles, if its last request (even a refused one) used this handle.

**Fix.** Not fixed.

**Test.** None yet.
