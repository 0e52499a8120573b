# A lock at an offset near `0x4aaa << 48` was moved to the end of the file

**Found by.** An independent tester (a model).

**How it showed.** Two mounts held an exclusive lock on one such byte, after the size had changed between their calls. After parallel writes, a `SEEK_END` lock
with a start or length of 2^50 covered other bytes. 0.3.0 has the first bug too.

**Cause.** A request has only absolute offsets. The mount converted exactly those within 2^44 of the inflated size.

**Fix.** For a lock that starts above the largest file size, the mount reads the caller's `struct flock`, and converts both ends if their origin is the inflated size.

It cannot read that of a 32-bit or uninspectable caller. So every offset is literal unless the open file has had an inflated size or an earlier worker, and otherwise such a caller gets `ENOLCK`.

**What remains.** That error also meets such a caller's `SEEK_END` lock during parallel writes. The kernel gives `EOVERFLOW` if the inflated size and the lock's extent exceed 2^63.

**Test.** `extension::only_locks_relative_to_the_end_are_converted_from_an_inflated_size` and `uninspectable::high_lock_of_an_admitted_caller_is_literal_or_refused`.

**Cost.** Two reads of `/proc` for each lock request above 2^60 on a file that has had an inflated size.
