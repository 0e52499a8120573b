# A write that a read had returned vanished with the only reachable copy

**Found by.** Known from the design, and documented as a limit.

**How it showed.** Without a spare failure domain, the surviving copy served a write that was in flight at the failure. If its disk was then
lost, the other copy returned without that write. The simulator's checker had an exemption for this.

**Cause.** A read-only write set must serve its tail, since any part of it may have been acknowledged. That tail was on one disk.

**Fix.** The metadata service is the second copy. A provisional primary answers `Configure` with its history and defers reads. The
controller commits the history in parts of 1 MiB, and sends `Configure` again. Every later activation receives it as one more candidate
history, which does not count as a fence. The rows are deleted once a full write set is active. An empty tail is saved too, because a failed
write that only the other copy has must not appear after a read that lacked it. A saved history with a damaged entry is ignored. The
checker's exemption is removed.

**Tests.** `an_unacknowledged_write_that_was_read_survives_the_loss_of_the_lone_copy`, and every simulated history.

**Cost.** One more metadata commit for each open object in a failover without a spare domain. Until the outage ends, the metadata replicas
hold the writes that were in flight, up to 16 MiB for an object.
