# A `du` during a removal made `undelete` omit half of the tree

**Found by** an independent tester (a model), in the new selection of removals.

**Symptom and cause.** The mount reports whether any process has the directory open, so the files before that moment counted as temporary.

**Fix.** An open directory counts as the remover's walk only if no file was removed after it closed. A listing that covers the very last removal is still taken for a walk; recording the opener's process in the mount would end that, and is not built. Test: `a_listing_by_another_process_splits_no_removal`.
