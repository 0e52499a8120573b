# A write through the library kept set-ID bits

**Found by.** An independent tester (a model).

**Symptom.** Root's file kept mode 6777 after `write_at`, `append_data`, `punch_hole` and `allocate_range` as user 1000.

**Cause.** Only the mount cleared the bits.

**Fix.** If the layout shows a privilege, the library asks the leader whether the handle's user clears it, and does so before the change. It checks again in each generation that the change
reveals; see [close_keeps_set_id_bits_of_dropped_write](close_keeps_set_id_bits_of_dropped_write.md).

**Test.** `each_unprivileged_change_of_the_content_clears_set_id_bits` in `crates/system-tests/tests/system/files.rs`.

**Cost.** For a file with a privilege, one or two metadata requests for each user in each generation, which fail in a metadata outage. A punch without a layout for writing takes one more request.
