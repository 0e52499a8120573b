# An import escapes a directory's quota

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A tree that was imported below a directory with a quota was not charged to it, and neither were later writes in its subdirectories.

**Cause.** The publication queued the tree for a count, but did not wake the task that counts.

**Fix.** It wakes that task, and the command waits for the count, as `quota set` does.

**Test.** `a_published_tree_is_charged_to_the_quota_above_it`.
