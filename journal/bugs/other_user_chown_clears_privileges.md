# Any user's `chown(path, -1, -1)` removes a program's capability and set-ID bits

**Found by.** An independent tester (a model).

**How it showed.** Root owned a program with the mode 06755 and a file capability. Another user's `chown(path, -1, -1)` returned 0 and removed both. tmpfs gives `EPERM` and changes nothing. 0.3.0 has the bug too.

**Cause.** The mount assumed that the kernel removes `security.capability` only within a permitted change, and cleared the set-ID bits with it.
Because the mount handles those bits, the kernel does not refuse this `chown`, and the mount checked the owner only in the next request.

**Fix.** The removal needs ownership or write permission, and otherwise gives `EPERM`. That check is skipped only if the file is open for writing on this mount
and the caller may be in a call that changes content, since it can have inherited that descriptor.

A second fix requires ownership if `/proc` shows that the caller is in a `chown`.

**What remains.** The mount cannot identify that call in a 32-bit or uninspectable process. With write permission, its `chown` clears the privileges, as its write would.
An uninspectable process needs none while the file is open for writing on that mount. The same holds for any `chown`, and for the capability's `removexattr`, by such a process of a squashed root.

**Tests.** `permissions::stranger_clears_privileges_by_ftruncate_but_not_by_chown` and `chown_without_ids_clears_the_privileges_of_a_writable_file_only_for_its_owner`,
which failed without their fixes, and the expected-failure test `uninspectable_chown_clears_privileges`.

**Cost.** One scan of the open files and up to two reads of `/proc` for each removed capability.
