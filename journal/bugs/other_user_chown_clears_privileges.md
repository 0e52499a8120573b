# Any user's `chown(path, -1, -1)` removes a program's capability and set-ID bits

**Found by.** An independent tester (a model).

**How it showed.** Root owned a program with the mode 06755 and a file capability. Another user's `chown(path, -1, -1)` returned 0 and removed both. tmpfs gives `EPERM` and changes nothing. 0.3.0 has the bug too.

**Cause.** The mount assumed that the kernel removes `security.capability` only within a permitted change, and cleared the set-ID bits with it.
Because the mount handles those bits, the kernel does not refuse this `chown`, and the mount checked the owner only in the next request.

**First attempts.** The removal needed write permission or a write handle, and then ownership if `/proc` showed a `chown`. The mount cannot identify that call in a 32-bit or uninspectable process, which kept the bug.

**Fix.** Only the owner's removal changes anything, so safety no longer depends on `/proc`. For anyone else it succeeds without effect, and the write, truncate or `fallocate` that follows clears the privileges itself.
A call that is known to be a `chown` or a `removexattr` gets `EPERM`. So does a squashed root whose call is unknown, because its `setcap -r` would otherwise report a removal that did not happen.

The same reading found that a squashed root's `chown(path, -1, -1)` cleared the set-ID bits of any file that it could write. That needs ownership now too.

**What remains.** An uninspectable `chown(path, -1, -1)` of another user's program returns 0 instead of `EPERM`. So does the `removexattr` of such a process that has `CAP_SETFCAP` without being root. Neither changes anything.

**Tests.** `permissions::stranger_clears_privileges_by_ftruncate_but_not_by_chown` and `chown_without_ids_clears_the_privileges_of_a_writable_file_only_for_its_owner`,
`uninspectable::admitted_caller_clears_privileges_of_another_user_only_by_a_change_of_content` and `permissions::squashed_root_removes_a_capability_only_by_a_change_of_content`.

**Cost.** Up to two reads of `/proc` for each removed capability.
