# `close_beside_lock_leaks_lock` (open)

**Found by.** An independent tester (a model).

**How it showed.** Hang, plain use: an `fcntl` lock survives its unlock, `close` and the exit of its process, if another thread closed a descriptor of the file during the lock request.

**Promise.** F5. The file is still locked for another mount 45 s after the exit (`RECHECK_DELAY=45`). By the source it stays so until the mount's session ends.

**Frequency.** 2 of 2 runs: 531 of 6,789 and 973 of 12,317 files. `--control`: 0 of 12,616. 7b16ad1: 2,036 of 15,973.

**Cause (from the source).** crates/client/src/open_file/locks.rs:224-270: a lock request drops `close_mutex` before it is sent, so it is in flight together with the unlock of the `FLUSH`. `record_answer` (:148) applies the answers in the order in which their tasks run, not in the leader's. If the leader applies unlock, lock and the client records lock, unlock, the holder is removed. Later unlocks and closes send nothing, because `has_holder` is false (:234, :286).

**Elsewhere (not run).** Any two concurrent requests of one owner, such as `F_UNLCK` beside `F_SETLK`, or `flock` on a shared description. A lock that the client does not know also has no fence (F7). The opposite order leaves a lock that only the client has.

**Fix.** Not fixed.

**Test.** None yet.
