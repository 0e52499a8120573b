# A replaced copy hid an unreadable newer one

**Found by** an independent tester (a model).

**Symptom.** The tier refused deletions, and the manifest of a file's second copy was corrupt. The restore counted the file as `unchanged`, with its first content.

**Cause.** The restore assumes that a released file has no earlier copy, but that deletion was only queued.

**Fix.** A release waits until the file's replaced copies are deleted. Doubting every copy that is older than an unreadable one was rejected, because one bad manifest would move all released files to `lost+found`.

A mirror brought a replaced copy back, as a second tester showed, so `tier configure` now starts the search for orphans.

**What remains.** The seconds until that search ends, and files that 0.5.0 has released while deletions failed.

**Test.** `archive::tier_changes::a_release_waits_for_the_deletion_of_the_replaced_copy`.

**Cost.** A release right after a second `archive` waits about 4 s, and for as long as the tier refuses deletions. The tester's script therefore no longer gets past its second release.
