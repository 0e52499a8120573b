# The restripe of a file with partial copies stayed queued

**Found by.** An independent tester (a model).

**How it showed.** Both copies were rebuilt from a source with one bad block. `migrate -c 2` did not end, and a `release` waited behind it.

**Cause.** A restripe waits for a complete primary, which such a copy never becomes.

**Fix.** A requested restripe of such a file is aborted with that reason.

**Test.** `the_restripe_of_partial_copies_is_aborted`. Without the abort it failed, with one migration still queued.

**Cost.** None.

**Automatic repacks.** An optional one stayed queued for a file with a lost or partial object, and 16 of them stop all repacks of old files. It is now aborted too,
since nothing queues it again for a damaged file: `the_optional_repack_of_a_file_with_a_lost_object_leaves_the_queue`.

**Limit.** The repack of a drain or a repair still waits. The object's disks may return with references to the old groups, so it could not free them.
