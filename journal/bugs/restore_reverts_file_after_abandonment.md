# A restore takes a mirror's old copy for current

**Found by.** An independent tester (a model).

**Symptom.** `tier configure --abandon-copies` names an old mirror of the tier, and an earlier metadata backup is restored.
The restore exits with 3, but a released file can get its old content and not be listed.

**Cause.** `can_hide_copy` is false once a file has any copy.

**Fix.** A file is `outdated` if its newest copy precedes the last abandoned one, unless all of its objects are in place.

**Test.** `a_copy_in_a_mirror_of_an_abandoned_tier_is_outdated`, which was expected to fail until then.
