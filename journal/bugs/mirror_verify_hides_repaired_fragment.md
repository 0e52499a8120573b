# `mirror verify` hides the corruption that it has found

**Found by.** The test suite.

**Symptom.** `mirror_verify_reports_and_repairs_a_corrupt_fragment` failed once: the command succeeded on a file with a corrupt fragment.

**Cause.** The check's own read started the repair, which raised the generation. The leader took the result for outdated, and its second
attempt found the fragment repaired.

**Fix.** A result is outdated only after a new epoch, a new barrier or a change of a shard's locations.

**Test.** `a_verification_reports_damage_whose_repair_starts_before_it_has_ended`, which failed without the fix.

**Cost.** None.
