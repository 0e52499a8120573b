# Hard links in a very deep directory stall all changes (open)

**Found by.** An independent tester (a model).

**Symptom.** In a cluster with a quota, 128 threads each made one link below 32,000 nested directories. Another user's `mkdir` on another mount took
10 to 13 s.

**Cause,** as read from the source. `check_same_trees` (`metadata/src/quota/trees.rs`) reads two rows for each ancestor of both directories, inside
the state machine. That takes 0.12 s for each link, and the depth has no limit. `is_ancestor` does the same for a `rename` of a directory.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `links_in_deep_directory_stall_cluster`.
