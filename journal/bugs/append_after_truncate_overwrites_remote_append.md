# An append after a truncate overwrote another mount's append

**Found by** CI, in one failure of `admitted_caller_never_overwrites_or_truncates_remote_data`.

**Symptom.** A process that the mount cannot inspect truncated a file, and at once appended to it with `RWF_APPEND`. Its second append replaced another mount's record.
A script with four appends on each mount lost one in 108 of 1,388 rounds on 0.4.0. It lost none with an inspectable process, or with a pause of 0.1 s after the truncate.

**Cause.** The mount learns that the kernel has applied a truncate's reply from that thread's next request, or from the next holder of the inode lock. Without a thread ID, a write below the
old size is neither. The next holder then reset the known size to the truncate's, although that write had extended the file. The next append seemed to be past the end, and so positional.

**Wrong guesses.** That `seek_data` missed an uncommitted append, or used a cached size. A trace of the known sizes showed that the write never got there.

**Fix.** The known size keeps the end of such a write. The script then lost nothing in 513 rounds, against 34 of 315 just before.

**Test.** `truncate_keeps_the_end_of_a_later_write_of_another_thread`.
