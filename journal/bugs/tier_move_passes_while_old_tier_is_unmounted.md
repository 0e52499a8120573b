# A move to an incomplete mirror passes while the old tier is not mounted

**Found by.** An independent tester (a model).

**Symptom.** The old tier was an empty mount point, and the mirror lacked one released file. `tier configure` exited with 0 and no warning,
and that file then gave `EIO`. Its copy is still in the old tier.

**Cause.** `find_incomplete_copies` takes a location without the marker for one whose objects were moved, so the copy counts
as missing in both, which [does not block a move](../tier-identity.md). The same holds for a tier below an unmounted mount point.

**Fix.** A released file's copy counts as missing in both only if the old location has the marker. A complete move still asks the old location nothing, and an online file loses
nothing with its copy.

**Test.** `archive::tier_changes::an_incomplete_mirror_is_refused_while_the_old_tier_is_not_mounted`.

**Cost.** If the objects were moved and a released file's copy is really lost, the operator has to copy the marker back, as the refusal says.
