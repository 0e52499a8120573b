# `repeated_restore_refuses_unchanged_replicas`

**Found by.** An independent tester (a model).

**How it showed.** A restore soon after another was refused, because the cluster seemed to have had only two metadata replicas.

**Cause.** The leader removed a learner before it added its successor at the same address. A storage server recorded the addresses in between.

**Fix.** The addition comes first. The next probe of that address completes an interrupted removal.

**Test.** `the_address_of_a_replaced_learner_never_leaves_the_membership`, which fails without the fix.

**Cost.** None.
