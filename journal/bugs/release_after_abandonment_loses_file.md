# A release committed after its tier had been abandoned

**Found by** an independent tester (a model).

**Symptom.** The tier was lost just after a release had verified its copy. `tier configure --abandon-copies` ended the release's wait, and it freed the only readable data.

**Cause.** The abandonment makes copies dirty in batches of 256, and the release checked only that flag.

**Fix.** A job commits what it has verified only if the tier's revision is still that of the verification's start, under a lock that a change of the tier excludes. See [the tier's identity](../tier-identity.md).

**Test.** `archive::tier_changes::a_release_verifies_its_copy_again_after_a_change_of_the_tier`.

**Cost.** Any `tier configure`, also of new keys, restarts the running verifications.
