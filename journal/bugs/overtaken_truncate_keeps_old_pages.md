# A truncate kept its pages if another mount restored the size

**Found by** an independent tester (a model).

**Symptom.** After `ftruncate(0)` had returned, the mapping had the old bytes. Storing them again wrote nothing.

**Cause.** The kernel drops pages only if the reply's size differs from its own. An early raise to a larger size had the same effect.

**Fix.** If the reply's size exceeds the requested one, the mount drops the pages from the requested size on. A dirty page cannot be dropped yet, so a thread keeps it locked and unmapped.
A `CREATE` that truncates an existing file drops its pages too.

**Test.** `late_replies::truncate_drops_its_pages_if_another_mount_restores_the_size`.
