# `chmod` replaced the inflated size without a lease

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** After `chmod`, `utimensat` or `link`, another mount's write could return while a reader's kernel had the end before it. It took no delay and no fault.

**Cause.** The reply gave the kernel the true size, and only the next update took the lease or inflated the size again.

**Fix.** With a readable handle, the reply waits for an update. So such a call on an open file fails if the file's end is lost with an object.

**Test.** In `kernel_inode::state::model`: `chmod_takes_the_lease_before_it_replaces_the_inflated_size`, on the transcribed code.
