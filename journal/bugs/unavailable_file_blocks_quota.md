# One unavailable file blocked the writes under its quota

**Found by.** An independent tester (a model).

**Symptom.** With both servers of one overwritten file down, writes to a healthy file waited indefinitely at 46 of 64 MiB.

**Cause.** The leader counted every granted write as new data, and measured the files only when that sum reached the limit. Overwrites could
thus take all free bytes of the quota, and an unreachable file kept them.

**Fix.** The leader samples a subject's files in the background after writes of 1/32 of its limit, and uses the last sample of a file that
it cannot measure. A write still waits if it fits only without that file's last writes, because a grant could exceed the overshoot and a
refusal could be false. Overwrites proceed even then. A first attempt recorded every sample as the usage. A sample can precede the write
whose grant prompted it, so a single writer then overshot the limit.

**Test.** `an_unavailable_file_does_not_block_writes_under_its_quota` in `crates/stripefs/tests/mount/quota.rs`, which fails without the
fix.

**Cost.** For each 1/32 of a limit that is written, one `StatObject` for each object of the written files. No write waits for them. The
effect on bandwidth was not measured.
