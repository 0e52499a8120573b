# A `chmod` that outlasted the page lease zeroed another mount's write

**Found by** an independent tester (a model). It was a regression since 0.5.0.

**Symptom.** A write-back of the old last page replaced 3,096 synced bytes with zeros, in 3 of 4 rounds.

**Cause.** That of [the discarded store](long_preempted_chmod_discards_stores.md). The reply's record said that the size would stay, so the kernel's zeros counted as stores.

**Fix.** The same. A truncate still permits the inflation, because the kernel refuses a larger size until it returns, and its record then has `changes_size`.

**Test.** `late_replies::reply_to_a_chmod_after_the_lease_discards_no_store_and_zeroes_no_remote_write`, and the model's invariant `PageTruncationIsRecorded`.
