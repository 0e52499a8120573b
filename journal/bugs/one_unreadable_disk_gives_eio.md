# One unreadable disk gave `EIO`

**Found by.** An independent tester (a model).

**How it showed.** One disk failed its reads but took writes. Reads of its primaries gave `EIO`, and `status` reported lost data. Later the
same disk counted as healthy. `read_fails_although_other_copy_is_intact` is the same bug.

**Cause.** The primary fetched the intact bytes, stored them, and answered only from its own disk. It took the failure of that second read
for the loss of all copies. No read error changed a target's health.

**Fix.**
- A read uses the fetched bytes in place of those that the disk cannot read. If the repaired bytes are unreadable again, the replica is
  replaced.
- Only an answer from a member, or its absence, proves that it lacks the bytes. Its other errors made the loss final too.
- After a failed read, and every 5 s, the engine reads two fixed sectors with `O_DIRECT`. If both fail, the errors prove no damage: reads
  get a retryable error, and the target counts as stalled until a probe succeeds. So it leaves its write sets, counts as no copy, and is
  rebuilt after the grace period.

Failing the target until a restart would have been simpler, but a reset of an enclosure would then need an operator.

**Tests.** `a_primary_that_cannot_read_its_disk_serves_the_bytes_of_the_backup` and
`a_disk_that_fails_all_reads_is_offline_until_it_reads_again`.

**Cost.** One read of 4 KiB per disk every 5 s, which also keeps an idle disk from spinning down.
