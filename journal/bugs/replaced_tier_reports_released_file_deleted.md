# A restore misses that copies were abandoned

**Found by.** An independent tester (a model).

**Symptom.** A metadata restore follows `--abandon-copies` in a cluster that knew no copy, as after `--lost-tier`, or a return to an abandoned location.
Released files whose copies are absent are listed as deleted, with exit status 0.

**Cause.** `abandoned-copies` is stored only if the cluster has copies, and only in the new location.

**Open.** There was no time for a fix. The case of this name is expected to fail.
