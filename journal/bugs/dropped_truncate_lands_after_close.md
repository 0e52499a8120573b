# A dropped truncate landed after `Client::close`

**Found by.** An independent tester (a model).

**Symptom.** A library client lost its network, dropped a `set_size` and closed. The truncate then erased another mount's synced write.

**Cause.** `close` marked the client closed first. The truncate's task then failed with `Closed`, which counted as its end, although its request had no answer.

**Fix.** `close` first refuses new truncates and appends across stripe units, and completes those that have begun. It polls them itself, because a caller may hold such a future without polling it.

An unlock had the related gap that it ignored dropped changes of names and attributes. It now waits for them too.

**Test.** In `crates/system-tests/tests/system/cancellation.rs`: `closing_the_client_completes_a_truncate_that_was_sent` and `an_unlock_waits_for_a_dropped_change_of_mode`.

**Cost.** `close` waits for the end of an outage if a truncate was sent into it. An unlock waits up to 4 s after any dropped namespace change of its client.
