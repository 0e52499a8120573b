# `copy_file_range` lost stores to other bytes of its pages

**Found by** an independent tester (a model).

**Symptom.** About a fifth of the stores beside such a copy were missing after `msync`.

**Cause.** After the reply, `__fuse_copy_file_range` calls `truncate_inode_pages_range` on the range rounded out to whole pages, which discards dirty
ones.

**Fix.** If the destination has pages and an `O_RDWR` handle, a copy with an unaligned end gets `EOPNOTSUPP`, and the kernel splices it. The check is
repeated with the copied length just before the reply.

**What remains.** The first page fault since the file was opened, and its store, can still complete between the reply and the caller's wake-up.
Refusing every `O_RDWR` destination would close that, and slow down most copies.

**Test.** `mappings::copy_file_range_keeps_stores_to_other_bytes_of_its_pages`.

**Cost.** Such a copy goes through the page cache in small writes.
