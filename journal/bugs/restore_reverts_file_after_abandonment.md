# A restore takes a mirror's old copy for current

**Found by.** An independent tester (a model).

**Symptom.** `tier configure --abandon-copies` names an old mirror of the tier, and an earlier metadata backup is restored.
The restore exits with 3, but a released file can get its old content and not be listed.

**Cause.** `can_hide_copy` is false once a file has any copy.

**Open.** There was no time for a fix. `a_copy_in_a_mirror_of_an_abandoned_tier_is_outdated` is expected to fail.
