# A write took 7 to 8 s if its primary's link dropped large packets

**Found by.** An independent tester (a model).

**How it showed.** The healthy backup was replaced after 3.5 s, and the primary only after the replacement had timed out too.

**Cause.** The check of a data connection always blamed the other member.

**Fix.** After that check fails, the primary sends a small and a large call to the metadata service. If only the small one is answered,
it reports itself.

**Test.** `a_primary_that_sends_no_data_is_replaced_instead_of_its_backup`.

**Cost.** Two calls for each failed check.

**Limit.** If the path to the metadata leader is intact while those to several storage servers are not, it still takes two rounds.

**Tried and dropped.** The primary also sent both calls to a third storage server, once a check had lasted 200 ms. By the source, that adds
traffic to links that are merely saturated, and a fault at the third server would replace a healthy primary. It was not measured under load.
