# A held poll reverted a job's statistics

**Found by.** An independent tester (a model), in [the new poll](../leader-load.md) before its release.

**Symptom.** If another job on the same mount became active within 0.7 s of a job's end, `job show --wait` lacked up to 38% of the first one's writes.

**Cause.** The leader records a poll's job rows again at its reply, to compute current allotments. A separate report had overtaken them meanwhile.

**Fix.** The leader ignores statistics with fewer calls than the ones that it has of that series.

**Test.** `jobs::a_poll_does_not_revert_the_statistics_of_a_report_that_has_overtaken_it`.

**Cost.** None known.
