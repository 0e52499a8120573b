# A removed set-user-ID bit stayed effective

**Found by.** An independent tester (a model).

**How it showed.** With `-o suid`, an open program still ran as its owner after `chmod u-s` on another mount.

**Cause.** That of [non_root_file_keeps_stale_size.md](non_root_file_keeps_stale_size.md). Only the kernel evaluates set-ID bits, so no second check helped.

**Fix.** That of [non_root_file_keeps_stale_size.md](non_root_file_keeps_stale_size.md).

**Test.** `own_calls::kernel_follows_the_size_and_the_mode_of_a_file_that_root_does_not_own`. It sets and removes that bit after an `lseek`.

**Cost.** None.
