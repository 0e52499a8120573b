# A restore takes bypassed replicas for current

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Both servers of an archived file are removed with `--force`, or are absent from a restore. The file continues from its copy, and is
written. A restore of the earlier backup then has those servers, but lacks the new replicas' servers, or the tier after another release. The file
kept its name and had its old content. The exit status was 3.

**Cause.** A write set with all of its members counted as proof that no later content exists. That holds only if the cluster needed one of them to
leave the object, and it needs none that it has given up.

**Fix.** A target is bypassed if its disk lacks the last restore that another disk knows, or if the newest membership summary has it out of service and
without references. A file with a member there is `outdated` while a loss can hide data.

Listing every file after an earlier restore was rejected. An `unchanged` file keeps its epoch in the restored cluster, so nothing tells it from a bypassed
one, and a repetition with `--lost-tier` would move all files to `lost+found`.

**Test.** `replicas_that_an_earlier_restore_has_lacked_are_outdated_without_the_tier` and `replicas_of_removed_servers_are_outdated_without_the_tier`.
The simulator missed it, because it writes nothing between a restore with a loss and its repetition, and that repetition lacks nothing.

**Limit.** The restore must have one disk that has served the cluster in between. Otherwise the disks are the same as if that cluster had never run.
