# `undelete` omitted a file whose name a job had removed before

**Found by** an independent tester (a model), in the new selection of removals.

**Symptom and cause.** Without a known process, every file of a repeated name counted as temporary, also the one that `rm -r` took. The status was 0.

**Fix.** That case is ambiguous, so `undelete` lists the removals and recovers nothing. Test: `a_file_that_may_be_temporary_or_part_of_the_tree_is_ambiguous`.
