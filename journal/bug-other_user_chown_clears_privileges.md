# Any user's `chown(path, -1, -1)` removes a program's capability and set-ID bits (open)

**Found by.** An independent tester (a model).

**How it showed.** Root owned a program with the mode 06755 and a file capability. Another user's `chown(path, -1, -1)` returned 0 and removed both. tmpfs gives `EPERM` and changes nothing. 0.3.0 has the bug too.

**Cause (from the source).** `operations/extended_attributes.rs` assumes that the kernel removes `security.capability` only within a permitted change, and clears the set-ID bits with it.
Because the mount handles those bits, the kernel does not refuse this `chown`, and the mount checks the owner only in the next request.

**Fix.** None was attempted, for lack of time.

**Test.** The expected-failure test `other_user_chown_clears_privileges`.
