# Two restores without the tier started the same branch

**Found by.** An independent tester (a model).

**Symptom.** A released file got 2,700 bytes from a truncate after the first restore, instead of 1,000 from one after the second.

**Cause.** The branch number followed only the readable labels, so the first branch's higher generations won.

**Fix.** Each restore skips at least 2^36 epochs, and every disk knows a recent epoch. That bounds the number of restores since the backup,
and a restore skips as many branches. A file that starts no branch skips as many ranges of 2^20 generations.

**Tests.** `a_repeated_restore_reuses_no_generation_of_an_unread_label` and `repeated_restores_are_counted_and_exhaust_no_counter`.
Each failed with its fix disabled.

**Cost.** None.
