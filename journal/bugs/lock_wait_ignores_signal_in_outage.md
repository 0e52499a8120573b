# A lock wait ignored signals in an outage

**Found by.** An independent tester (a model).

**Symptom.** `flock --timeout 3` still waited after 31 s without a metadata majority.

**Cause.** The wait checked its cancellation only after an answer of the leader.

**Fix.** A cancelled wait also ends once the leader has answered nothing for 2 s, and the request's deadline has passed.

**Test.** `a_wait_for_a_lock_can_be_cancelled_in_a_metadata_outage` in `crates/system-tests/tests/system/sessions.rs`.

**Cost.** If the outage swallows the grant itself, the lock stays until its owner unlocks or closes the file, as after a soft mount's `ENOLCK`.
