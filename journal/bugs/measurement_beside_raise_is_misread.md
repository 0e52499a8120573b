# A measurement beside a raise was misread

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** An asynchronous overwrite beside extending writes could log "the kernel has an unexpected size". And with wrong bounds, an append could pass for an overwrite.

**Cause.** The measured size was compared with the append offsets at the start and at the end, but not with those in between. A raise that was still running did not count as one that hides an append's offset.

**Fix.** A measurement keeps all offsets since its start, and a write that has needed one is inspected while a raise runs. An append can still be missed if the bounds are wrong and a raise then gives the kernel exactly their size.

**Test.** In `kernel_inode::state::model`: `a_measurement_can_span_a_refresh_and_an_inflation`, `failed_aio_write_makes_append_overwrite`; `a_raise_before_the_measurement_can_hide_an_append_from_wrong_bounds` shows the rest.
