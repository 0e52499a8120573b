# A move of the tier lost the updates of manifests

**Found by** an independent tester (a model).

**Symptom.** A released file was truncated between the last copy of the tier and `tier configure`. A later metadata restore gave it its old size, as `unchanged`.

**Cause.** A pause of the migrations does not stop updates, and nothing repeated them in the new location.

**Fix.** A change of the location queues every archived file's update again, from the finalization on. Comparing both locations was rejected, since updates continue during that check.

**Test.** `archive::tier_changes::a_moved_tier_gets_the_updates_and_deletions_that_its_mirror_has_missed`.

**Cost.** A listing and a read for each copy after a move, in the background.
