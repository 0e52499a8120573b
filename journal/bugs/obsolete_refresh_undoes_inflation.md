# An obsolete refresh undid an inflation

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** The kernel had an old size, while the mount took it for inflated and held no lease.

**Cause.** `NOTIFY_STORE` displaces no reply unless it raises the size. A failed `chmod` or a lost lease ended a refresh whose reply was unapplied, and the size was still inflated.

**Fix.** Each inflation first displaces the replies, which costs one notification.

**Test.** In `kernel_inode::state::model`: `an_obsolete_refresh_does_not_undo_an_inflation`, on the transcribed code.
