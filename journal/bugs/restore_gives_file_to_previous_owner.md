# A restore undid a chown

**Found by.** An independent tester (a model).

**How it showed.** A new file returned with its previous owner if its primary's server was lost.

**Cause.** The primary passed a label on only with a new epoch or generation. No manifest was ever updated.

**Fix.** The primary sends the members a label whose inode has changed. The leader updates the manifest after a change of the
owner, mode or ACL.

**Test.** `a_new_owner_survives_the_loss_of_the_primary`, `a_released_file_keeps_its_striping_truncate_and_owner`.

**Cost.** One message for each member, and one read and write of the manifest. Both follow the call in the background.
