# Reads waited once the saved histories had 128 MiB

**Found by.** Known as the cost of [their limit](saved_histories_fill_metadata_disks.md).

**Symptom.** One of two servers paused while 24 files had 16 MiB of writes in flight each. Reads of the files beyond the first 128 MiB waited until it returned.

**Cause.** The limit assumed a metadata disk of 1 GiB, however much was free.

**Fix.** The limit is an eighth of the least free space that a majority of the replicas reports, from 128 MiB to 4 GiB. The leader saves 128 MiB at a time, so other commands
queue behind no more than before. It asks the replicas only once the first 96 MiB are saved, so one that is down delays no small failover.

**What remains is a limit.** A lone backup cannot tell which writes of its tail were acknowledged, so a read must return them. They must then survive the loss of its disk, and
need a second one. Serving only the ranges outside the tails was rejected: a failed write that only the other copy has could appear there later, and `stat` would still wait.

**Tests.** `a_larger_metadata_disk_saves_more_histories`, and `reads_wait_for_the_histories_that_exceed_the_limit` for the rest.

**Cost.** Until the outage ends, the metadata's disks and backups hold up to 4 GiB of file data.
