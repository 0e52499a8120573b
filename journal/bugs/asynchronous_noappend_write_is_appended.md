# An asynchronous write with `RWF_NOAPPEND` was appended

**Found by.** An independent tester (a model).

**How it showed.** On an `O_APPEND` descriptor, the old bytes stayed and the file grew.

**Cause.** The thread had left the submission, so the mount found no flags, and the descriptor's `O_APPEND` decided.

**Fix.** A write at an offset that no append can have stays there, if its process has a ring or an AIO context.

**Test.** `append_flag::asynchronous_overwrite_is_not_taken_for_the_append_that_follows_it`.

**Cost.** Such a write reads its process's descriptors and mappings from `/proc`.
