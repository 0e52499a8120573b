# A failed release deleted the last copy of a damaged file

**Found by.** An independent tester (a model).

**How it showed.** One object was briefly absent from the tier, and the file's replicas were lost. Seconds after `release`, all
other chunks were gone too.

**Cause.** A copy that failed its verification was discarded.

**Fix.** It becomes dirty, and so stays until a newer copy is complete.

**Test.** `a_copy_that_fails_its_verification_stays_until_a_new_one_is_complete`.

**Cost.** None.
