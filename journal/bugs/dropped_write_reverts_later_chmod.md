# The cleanup of a dropped write undid a later chmod

**Found by.** An independent tester (a model).

**Symptom.** A confirmed `chmod 4755` became 755 up to 4 s later, without a change of the content, if an unprivileged write had been dropped before it.

**Cause.** A regression of the fix of `library_write_keeps_set_user_id_bit`: the cleanup cleared whatever privileges the layout showed at the attempt's expiry.

**Fix.** The cleanup clears nothing. The privileges are [cleared before each attempt](close_keeps_set_id_bits_of_dropped_write.md) instead.

**Test.** `a_dropped_write_keeps_the_set_id_bit_of_a_later_chmod` in `crates/system-tests/tests/system/cancellation.rs`.

**Cost.** None.
