# A `du` during a removal made `undelete` omit half of the tree

**Found by** an independent tester (a model), in the new selection of removals.

**Symptom and cause.** The mount reports whether any process has the directory open, so the files before that moment counted as temporary.

**Fix.** An open directory counts as the remover's walk only if no file was removed after it closed. That [did not suffice](undelete_omits_files_beside_repeated_listing.md). Test: `a_listing_that_ends_before_the_last_file_splits_no_removal`.
