# The intact shard of a returned disk was deleted

**Found by.** An independent tester (a model).

**How it showed.** During the rebuild after a removed server, another server ran without one disk for a while. That disk's shard was deleted
after its return, and a quarter of the file gave `EIO`.

**Cause.** The leader decided whether a loss was final from the disks that were absent when the result arrived. The attempt had used earlier
routes, without the disk.

**Fix.** Each `SyncShard` call says whether its routes omit a disk that can return. A fragment that fails under such routes keeps its object
unsynced. The decision and the routes are now one message, so no timing separates them.

The primaries of a fill also get new routes whenever a disk of their sources is lost, returns or changes its availability.

**Tests.** `an_omitted_disk_that_returns_during_an_attempt_keeps_its_shard`. The simulator's new `--fault omitted-disk` and the
harness's `omit-storage-disks` did not reproduce the loss on the old code, in some hundred seeds and one run of 30 s.

**Cost.** A sync that waits for a disk repeats its failed fetches every 5 s.
