# A failed long append left the inflated size

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** After the second request of an append at the inflated size had failed, the kernel's size stayed above 2^62, and the mount took it for true.

**Cause.** The extension of the first request is recorded with the inflated size as its end. The second has a higher offset, so it counted as a new call, and thus as evidence.

**Fix.** Each offset past the inflated size may continue such a call.

**Test.** In `kernel_inode::state::model`: `a_long_append_at_the_inflated_size_can_fail_in_its_second_request`.
