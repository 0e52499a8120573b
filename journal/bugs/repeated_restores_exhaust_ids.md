# Each restore of the same backup doubled the IDs

**Found by.** An independent tester (a model).

**Symptom.** The 28th restore gave the epoch 2^64 - 1, and the 29th did not end.

**Cause.** A restore added the epoch's growth since the backup to the highest IDs, which already included it.

**Fix.** It adds that growth only to the backup's counters.

**Test.** `repeated_restores_are_counted_and_exhaust_no_counter`.
The test failed with its fix disabled.

**Cost.** None.
