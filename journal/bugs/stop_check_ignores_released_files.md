# `ok-to-stop` ignored files without objects

**Found by.** An independent tester (a model).

**Symptom.** It approved the stop of one of a pool's two servers when all files were released, and a write then waited. 0.3.0 does the same.

**Cause.** It checked only the files with a replica on the stopped servers.

**Fix.** It also refuses a stop that leaves a pool, or the cluster, too few failure domains for the first write of a default file. No index lists
empty files, so one with more parities than the default is not considered.

**Test.** Seen failing without the fix: `a_stop_is_refused_if_it_blocks_the_first_writes_in_a_pool`.

**Cost.** It refuses such a stop in a pool without files too.
