# Any user's `chown(path, -1, -1)` removes a program's capability and set-ID bits

**Found by.** An independent tester (a model).

**How it showed.** Root owned a program with the mode 06755 and a file capability. Another user's `chown(path, -1, -1)` returned 0 and removed both. tmpfs gives `EPERM` and changes nothing. 0.3.0 has the bug too.

**Cause.** The mount assumed that the kernel removes `security.capability` only within a permitted change, and cleared the set-ID bits with it.
Because the mount handles those bits, the kernel does not refuse this `chown`, and the mount checked the owner only in the next request.

**Fix.** The removal needs ownership or write permission, and otherwise gives `EPERM`. That check is skipped only if the file is open for writing on this mount
and the caller may be in a call that changes content, since it can have inherited that descriptor.

**What remains.** The `chown` of a user with write permission clears the privileges, as that user's write would. So does that of a process
that the mount cannot inspect, while the file is open for writing on that mount.

**Test.** `permissions::stranger_clears_privileges_by_ftruncate_but_not_by_chown`, which failed without the fix.

**Cost.** One scan of the open files and one read of `/proc` for each removed capability.
