# A cancelled drain's queued repacks still ran

**Found by.** An independent tester (a model).

**Symptom.** 16 to 18 files were rewritten after `server drain --cancel`.

**Cause.** Nothing checked whether a queued repack was still needed.

**Fix.** A drain's repack aborts before its swap if the file has enough failure domains again. A repair's repack still runs after its server
has returned, because the same cause also stands for wrong parity.

**Test.** In `crates/system-tests/tests/system/shard_syncs/placement.rs`: `a_cancelled_drain_aborts_its_queued_repacks`.

**Cost.** None.
