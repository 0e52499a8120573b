# `open` of a directory failed while another mount replaced it

**Found by.** An independent tester (a model).

**How it showed.** `ESTALE` for 4% of the calls.

**Cause.** [The check at the open](open_directory_fails_after_chmod.md) found the directory removed, and the kernel repeats a call only once.

**Fix.** Such an open succeeds, and lists nothing.

**Test.** `moved_directories::directory_opens_while_another_mount_replaces_it`.

**Cost.** None.
