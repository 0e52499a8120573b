# `trash empty` deletes a file of another directory

**Found by.** An independent tester (a model).

**Symptom.** A file was undeleted, moved and removed again while `trash empty` ran. The command deleted it.

**Cause.** It discarded by ID alone.

**Fix.** The request has the service time of the listing, and apply skips later removals. Before the finalization the leader checks that. A mount of 0.5.0 sends only the IDs.

**Test.** `a_discard_skips_a_file_that_was_removed_again_after_its_listing`.

**Cost.** One new request, command and attribute of the mount.
