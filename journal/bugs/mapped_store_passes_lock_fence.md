# A store through a mapping passed the fence of a lost lock

**Found by** an independent tester (a model).

**Symptom.** After an eviction, the old holder's store replaced the new holder's bytes, if another process had mapped the file since.

**Cause.** The kernel sends each write-back through the handle that was mapped last, and the mount checked only that handle's locks.

**Fix.** A write-back fails while any `O_RDWR` handle of the file is from before the loss. Its pages are then dropped.

**Test.** `mappings::store_after_a_lost_lock_fails_although_a_new_descriptor_maps_the_file`.

**Cost.** Stores through new descriptors also give `EIO` until the old ones are closed, because the kernel does not tell who has stored.
