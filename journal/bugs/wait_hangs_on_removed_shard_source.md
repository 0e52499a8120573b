# `wait` waited for a removed server

**Found by.** An independent tester (a model).

**Symptom.** With nothing degraded, `wait` reported a removed server as down for as long as a paused or limited migration lasted.

**Cause.** A moving shard names its sources until the swap, so the server counted as needed.

**Fix.** `wait` ignores removed servers, as `status` does. It still waits for the data that they leave degraded.

**Test.** `wait_ends_although_a_limited_move_still_names_a_removed_source` in `crates/stripefs/tests/cluster/coded.rs`.

**Cost.** None.
