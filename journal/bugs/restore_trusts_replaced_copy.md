# A replaced copy hid an unreadable newer one

**Found by** an independent tester (a model).

**Symptom.** The tier refused deletions, and the manifest of a file's second copy was corrupt. The restore counted the file as `unchanged`, with its first content.

**Cause.** The restore assumes that a released file has no earlier copy, but that deletion was only queued.

**Fix.** A release waits until the file's replaced copies are deleted. Doubting every copy that is older than an unreadable one was rejected, because one bad manifest would move all released files to `lost+found`.

A mirror brought a replaced copy back, as a second tester showed, so `tier configure` now starts the search for orphans.

That left the seconds until the search ends, and the files that 0.5.0 has released while deletions failed. Both need a backup from before the move or the finalization, since a later
one knows the newer copy. So a restore from such a backup does doubt every copy that is older than an unreadable one, and lists its file as `outdated`. Deleting the mirror's orphans
before the move was rejected: it needs new requests, and would not cover 0.5.0.

A restore within a heartbeat of the move did not know of it, and took `--tier` for another path of the recorded tier. CI showed that as a rare failure of the second test.
Any location other than the recorded one now causes the same doubt.

**Tests.** `a_replaced_copy_is_doubted_in_a_mirror_that_no_disk_has_recorded`, `archive::tier_changes::a_release_waits_for_the_deletion_of_the_replaced_copy`, `a_replaced_copy_that_a_mirror_has_kept_is_not_taken_for_the_newest`,
`a_replaced_copy_beside_an_unreadable_newer_one_is_outdated`.

**Cost.** A release right after a second `archive` waits about 4 s, and for as long as the tier refuses deletions. The tester's script therefore no longer gets past its second release.
