# A refused lock request rewrote its owner's locks

**Found by.** An independent tester (a model).

**Symptom.** With 16,000 byte locks and refused requests for the whole file, another mount's `mkdir` took 12 to 16 s.

**Cause.** [The lock index](shared_locks_stall_all_metadata.md) replaced the owner's locks in the range even if nothing had changed.

**Fix.** A refusal changes no row. The leader also looks for the conflict before it proposes the request, so the search does not occupy the thread that applies commands.

In `released_locks_slow_later_requests`, the same tester saw record locking slow down over time. The scan of an owner's locks had no upper bound, and passed the tombstones of released ones. It now ends within the longest held lock of its range.

**Test.** `a_refused_lock_request_does_not_rewrite_the_locks_of_its_owner` in `crates/metadata/src/state/tests.rs`.

**Cost.** One more lookup for each `F_SETLK`.
