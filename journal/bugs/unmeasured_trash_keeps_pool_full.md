# Unmeasured trash keeps a pool full

**Found by.** An independent tester (a model).

**Symptom.** A file that was removed just before an outage stayed in the trash at 15 times the limit, and writes got `ENOSPC`.

**Cause.** Its objects did not answer, and it was charged 0 bytes. So was an import whose fill could not be planned.

**Fix.** It stays an orphan, which can be undeleted, until it is measured or the retention has passed.

**Test.** `a_file_that_is_removed_in_an_outage_is_charged_its_size`.

**Cost.** After an outage, its space is freed up to an eighth of the outage later, and at most 60 s.
