# `mirror verify` reported a difference beside an uncommitted overwrite

**Found by.** The simulator, with seed 73077.

**How it showed.** Two equal copies were reported as different.

**Cause.** One copy had committed an overwrite that the other still had in its tail, so the overwritten version was absent from the first.

**Fix.** Commit 7634c28 had already fixed it, but no record said so. Nothing else changed.

**Tests.** `a_covered_version_may_be_absent_while_its_overwrite_is_uncommitted`.

**Cost.** None.
