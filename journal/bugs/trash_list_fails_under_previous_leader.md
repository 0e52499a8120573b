# Listing the trash failed under a leader of the previous release

**Found by.** The fault harness on mixed versions: 101 calls of its `undelete` scenario got `EINVAL` in 30 minutes.

**Cause.** A client sent `ListTrash` before the finalization, and passed on the `InvalidRequest` with which 0.4.0 answers an unknown request.

**Fix.** That answer gives an empty page, as a leader of this release does until the finalization. The client's own cluster version is no gate here,
because it lags by up to 5 s, in which the trash already fills.

**Test.** `upgrade::finalization::trash_is_empty_under_a_leader_of_the_previous_release`.

**Cost.** None.
