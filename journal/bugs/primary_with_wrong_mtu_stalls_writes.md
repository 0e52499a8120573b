# A write took 7 to 8 s if its primary's link dropped large packets

**Found by.** An independent tester (a model).

**How it showed.** The healthy backup was replaced after 3.5 s, and the primary only after the replacement had timed out too.

**Cause.** The check of a data connection always blamed the other member.

**Fix.** After that check fails, the primary sends a small and a large call to the metadata service. If only the small one is answered,
it reports itself.

**Test.** `a_primary_that_sends_no_data_is_replaced_instead_of_its_backup`.

**Cost.** Two calls for each failed check.

**Second fix.** If the path to the metadata leader was intact, it still took two rounds and 7.1 s. Now, if the check has failed and the member answers a small
call, the primary also sends a large one to a third server, which the leader chooses. Four runs took 4.0 to 4.1 s. Two earlier ones took 5.0 s, and the
log of another showed that the replaced primary had returned as the backup at once. Its report now marks its links as failed.
The test is `a_primary_whose_data_reaches_no_other_server_is_replaced_after_one_failure`. It needs version 5.

**Tried and dropped.** Earlier, the primary sent both calls to a third storage server, once a check had lasted 200 ms. By the source, that adds
traffic to links that are merely saturated, and a fault at the third server would replace a healthy primary. It was not measured under load.
