# `paused_fill_blocks_reads_in_metadata_outage`

**Found by.** An independent tester (a model). 0.3.0 has it too.

**How it showed.** A coded file's restripe had been paused for 40 s when the metadata majority was lost. `pread` waited until it returned.

**Cause.** A server unloads an idle primary together with the description of its backing, which only the leader can send again.

**Failed attempt.** Keeping unfilled primaries loaded made the reproducer pass. But a restore that had waited for space then never
resumed, in `a_released_file_that_does_not_fit_is_readable_and_restored_once_it_fits`. Probably the leader learns only after an unload
how much reads have already restored. The change was undone.

**Fix.** Unfilled primaries stay loaded, and the leader measures a restore that waits for space every 10 s. Storing the description on the disk would
add nothing, because a server that has restarted needs a new epoch from the leader anyway.

**Cost.** The memory of one loaded replica for each unfilled object.

**Test.** `a_file_with_a_paused_fill_is_readable_without_a_leader`.
