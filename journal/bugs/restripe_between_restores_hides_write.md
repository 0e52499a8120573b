# A restripe between two restores hid the returned writes

**Found by.** An independent tester (a model).

**How it showed.** A restore lacked both servers with a file's last write, and its cluster restriped the stale content. The restore was repeated
with all servers. It reported the file as `rebuilt` and exited with 0, but the file lacked that write. With a drain or a release instead, it had the write.

**Cause.** The newest label still had the frozen source of the finished fill, so the branch seemed to continue that object. The replicas that the branch
had copied were freed, so nothing showed their fork from the returned ones, which then passed for the source.

**Fix.** An object that the branch has frozen, and of which only earlier replicas remain after a finished fill, counts as replaced. The restore then selects
the returned history if that is intact, and lists the file as `outdated` in any case.

**Wrong guess.** The first fix required the label to show a running fill. The last label is usually that of the generation which ends it, and real processes still lost the write.

**Test.** `a_restripe_whose_label_still_has_its_freed_source_does_not_hide_the_returned_replicas`.
