# Another mount's `chmod` was ignored while a file was open

**Found by.** An independent tester (a model).

**How it showed.** `stat` showed the new mode, but `open` and `access` followed the old one.

**Cause.** That of [non_root_file_keeps_stale_size.md](non_root_file_keeps_stale_size.md): the refresh failed, and the new mode was recorded as applied.

**Fix.** That of [non_root_file_keeps_stale_size.md](non_root_file_keeps_stale_size.md).

**Test.** `own_calls::kernel_follows_the_size_and_the_mode_of_a_file_that_root_does_not_own`.

**Cost.** None.
