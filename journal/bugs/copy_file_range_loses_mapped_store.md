# `copy_file_range` lost stores to other bytes of its pages

**Found by** an independent tester (a model).

**Symptom.** About a fifth of the stores beside such a copy were missing after `msync`.

**Cause.** After the reply, `__fuse_copy_file_range` calls `truncate_inode_pages_range` on the range rounded out to whole pages, which discards dirty
ones.

**First attempt.** An unaligned copy got `EOPNOTSUPP` if the destination had pages and an `O_RDWR` handle, and the kernel then spliced it. In half of the runs, the first
page fault and its store still completed between the reply and the caller's wake-up. So did a whole `open`, `mmap` and store.

**Fix.** Beside any `O_RDWR` handle, the mount copies only whole pages, and only while the file has no cached page. It refuses the first chunk of 32 MiB that breaks this rule.
After a copy to a partial page, an `O_RDWR` open waits until the inode lock shows that the copy has returned.

**Test.** `mappings::copy_file_range_keeps_stores_to_other_bytes_of_its_pages`, `write_backs::copy_file_range_keeps_the_first_store_to_other_bytes_of_its_pages`.

**Cost.** A refused copy goes through the page cache in writes of 64 KiB. That includes the last 32 MiB of a file that is copied to an `O_RDWR` descriptor. `cp` uses `O_WRONLY`.
