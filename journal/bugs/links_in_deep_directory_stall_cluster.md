# Hard links in a very deep directory stall all changes

**Found by.** An independent tester (a model).

**Symptom.** In a cluster with a quota, 128 threads each made one link below 32,000 nested directories. Another user's `mkdir` on another mount took
10 to 13 s.

**Cause.** `check_same_trees` (`metadata/src/quota/trees.rs`) reads two rows for each ancestor of both directories, inside
the state machine. That takes 0.12 s for each link, and the depth has no limit. `is_ancestor` does the same for a `rename` of a directory.

**Fix.** Outside a count, the check compares the trees that the two directories' charges store. The remaining walks [end after 4,096 levels](../deep-trees.md).
Both apply from the finalization on. The other user's longest call took 0.05 s instead of 14.5 s.

**Test.** Those of `metadata/src/namespace/depth/tests.rs`. `usage_equals_that_of_a_walk` compares the stored trees with a walk after each change.
