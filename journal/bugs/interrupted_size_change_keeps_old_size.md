# A size change that failed after its commit left the old size

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** A truncate or `fallocate` took effect and returned an error. The kernel kept the previous size, and the mount started no update.

**Cause.** Only an error of the change itself was recorded. The request can also be cancelled afterwards, and a truncate can fail in its repeated query of the attributes.

**Fix.** The state records the start of each size change, and refreshes the kernel if its request ends without a result.

**Test.** In `kernel_inode::state::model`: `a_size_change_that_fails_after_its_commit_refreshes_the_size`.
