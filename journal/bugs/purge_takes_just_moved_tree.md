# A purge took a tree that had just been moved in

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `mv project/run scratch/`, the next run removed every old file of that tree.

**Cause.** The selection read only the file's own times, which the rename of a directory does not change.

**Fix.** A rename stores its time for a directory, and the latest one on the path from the rule's directory counts as a use. [policies.md](../policies.md#evidence-that-was-never-recorded) has the options.

**Test.** `the_move_of_a_directory_is_a_use_of_its_tree`, `a_purge_waits_for_the_finalization_and_spares_a_tree_that_was_moved_before_it`.

**Cost.** One row for each renamed directory. For one age after the upgrade, a purge spares the trees of the directories that changed within the age before it.
