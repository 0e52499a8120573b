# A notification after a forced reply exceeded the bounds

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** The kernel's size was briefly above the bounds and the append offsets. `SEEK_END` could return the inflated size.

**Cause.** The evidence for a forced reply narrowed the bounds although a raise was running. An inflation was sent even if a forced reply had ended its update.

**Fix.** The bounds keep the size of each running raise. An inflation checks its update and notifies under one lock.

**Test.** In `kernel_inode::state::model`: `the_offsets_contain_a_raise_that_follows_a_truncate`; `an_obsolete_inflation_does_not_reach_a_seek`, on the transcribed code.
