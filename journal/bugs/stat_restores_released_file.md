# A truncate or a `stat` restores a released file

**Found by.** An independent tester (a model).

**How it showed.** A mount still had a descriptor through which `sendfile` had read a page before the release. After another mount's
truncate or `chmod`, and a `stat` on the first, the file was restored.

**Cause.** A regression of f6d73593. `refresh_attributes` in `crates/fuse/src/kernel_inode/updates.rs` calls `fetch_last_page` even if no
page read waits and the size is unchanged, and that read starts the restore. By the source, every other refresh does so too: for a new link
count or owner, or after a lost lease.

**Fix.** A refresh fetches the last page only if the kernel's size may change, and that of a released file only while a page request is running there.

**Cost.** One more query of the size before each such fetch.

**Test.** `page_reads::attribute_changes_do_not_restore_a_file_with_an_open_page_reader`.
