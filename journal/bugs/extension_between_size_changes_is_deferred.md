# A remote extension between two size changes was deferred

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** Another mount's write returned while this kernel's size lacked it, until a local truncate or `fallocate` had ended.

**Cause.** An unconfirmed truncate made the update choose a refresh instead of a raise. The next size change then deferred that refresh, and the recall was acknowledged.

**Fix.** Such an update starts again, and raises the size.

**Test.** In `kernel_inode::state::model`: `a_remote_extension_between_two_truncates_raises_the_size`.
