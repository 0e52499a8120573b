# A full tier blocked `release` and `archive`

**Found by.** An independent tester (a model).

**How it showed.** Both waited for ever, although the copies were intact.

**Cause.** The first version of manifest updates made their write a condition of the job.

**Fix.** A job tries once, and leaves a failed update to the background queue.

**Test.** `a_full_tier_prevents_neither_a_verification_nor_a_release`.

**Cost.** None.
