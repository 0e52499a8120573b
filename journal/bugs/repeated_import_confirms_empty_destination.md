# A repeated import confirms an empty destination

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a trial whose files were removed, the same command read no name, exited with 0, and advised to retire the source.

**Cause.** It took any entry with the destination's name for the published tree, and the source for unchanged.

**Fix.** A repetition compares the source with the destination, and fails if that lacks a name or its state. A file that is newer in the destination only
withholds the advice. `--status` no longer shows a destination that was replaced.

**Test.** `a_repetition_confirms_only_a_destination_that_has_the_source` and `a_replaced_destination_is_not_shown_as_that_of_the_import`.

**Cost.** A repetition reads all names. It also fails once programs have removed imported files, so `--status` is the way to follow a fill then.
