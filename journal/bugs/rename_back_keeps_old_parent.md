# `..` stayed wrong after another mount had undone a local rename

**Found by.** An independent tester (a model).

**How it showed.** A process renamed its working directory, and another mount renamed it back. `../result` was created in the wrong directory.

**Cause.** A local rename did not update the mount's record of the kernel's entry. The directory then had its recorded name again, so the mount moved nothing.

**Fix.** A rename updates that record, and an exchange those of both directories. The directories are known from the caller's lookups, so by the
source this does not cover a caller outside the mount's PID namespace.

**Test.** `moved_directories::parent_follows_a_remote_rename_that_undoes_a_local_one`.

**Cost.** None.
