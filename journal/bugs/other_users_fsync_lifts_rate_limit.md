# Another user's `fsync` lifts a rate limit

**Found by.** An independent tester (a model).

**Symptom.** Under `--rate 1M`, a user wrote 128 to 480 MiB in 12 s while another user called `fsync` on that file five times a second. Without those calls
it wrote 32 MiB, as it did with them before limited calls [yielded their locks](../job-limits.md).

**Cause.** By the source, `wait_for_write_limits` (`fuse/src/operations/limits.rs`) exempts one write of up to 16 MiB for each blocked call of another user.
The debt has no bound, and is not paid while those calls continue.

**Open.** No fix was tried. A bound on the debt would keep the limit, but the other user would then wait for the file's lock again.

**Test.** The expected failure `other_users_fsync_lifts_rate_limit`.
