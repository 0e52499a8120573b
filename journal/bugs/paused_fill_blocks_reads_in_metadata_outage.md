# `paused_fill_blocks_reads_in_metadata_outage`

**Found by.** An independent tester (a model). It is open, and 0.3.0 has it too.

**How it showed.** A coded file's restripe had been paused for 40 s when the metadata majority was lost. `pread` waited until it returned.

**Cause.** A server unloads an idle primary together with the description of its backing, which only the leader can send again.

**Failed attempt.** Keeping unfilled primaries loaded made the reproducer pass. But a restore that had waited for space then never
resumed, in `a_released_file_that_does_not_fit_is_readable_and_restored_once_it_fits`. Probably the leader learns only after an unload
how much reads have already restored. The change was undone.

**Test.** `a_file_with_a_paused_fill_is_readable_without_a_leader`, which is expected to fail.
