# A move to an incomplete mirror passes while the old tier is not mounted (open)

**Found by.** An independent tester (a model).

**Symptom.** The old tier was an empty mount point, and the mirror lacked one released file. `tier configure` exited with 0 and no warning,
and that file then gave `EIO`. Its copy is still in the old tier.

**Cause,** as read from the source. `find_incomplete_copies` takes a location without the marker for one whose objects were moved, so the copy counts
as missing in both, which [does not block a move](../tier-identity.md). The same holds for a tier below an unmounted mount point.

**Open:** no fix attempted yet. An absent old location looks like one whose objects were moved, which must be accepted.

**Test.** The expected-failure test `tier_move_passes_while_old_tier_is_unmounted`.
