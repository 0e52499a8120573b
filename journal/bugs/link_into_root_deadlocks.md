# `link` into the root directory deadlocked

**Found by.** An independent tester (a model).

**How it showed.** A `link` of an open file never returned while another mount changed its link count, and the root directory stayed locked.

**Cause.** `link` holds the directory's lock while it requests the file's attributes. That reply waited for a refresh, whose lookup of the secret directory needed the same lock.

**Fix.** The secret directory stays open, so no call on itself passes through the root directory; see [lazy_unmount_exposes_inflated_size.md](lazy_unmount_exposes_inflated_size.md). `OPEN` waits for that directory before it adds a handle. `CREATE` cannot, so a call on itself waits at most 4 s for it, and then fails.

**Test.** `own_calls::links_into_the_root_directory_return_while_another_mount_changes_the_link_count`.

**Cost.** None.
