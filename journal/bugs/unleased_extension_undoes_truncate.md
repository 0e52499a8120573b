# An extension without a lease undid another mount's truncate

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** The kernel kept the end of a write that another mount's truncate had removed.

**Cause.** An early raise requests an update if a recall has arrived since its change began. A truncate sends none while the mount has no lease, and the refresh could precede the raise.

**Fix.** An update follows each early raise whose change began without a lease.

**Test.** In `kernel_inode::state::model`: `an_extension_without_a_lease_does_not_undo_a_remote_truncate`.
