# Journal

Each file records one design decision: the problem, the options with their numbers, and the wrong guesses. Its figures are those of its time;
[the manual](../README.md#documentation) describes the present. [bugs/](bugs) has a note for each bug, with its cause and the fixes that failed.

## Replication and failures

- [Replication and reconfiguration](replication-protocol.md)
- [The controller](controller.md)
- [Reads without a spare failure domain](no-spare-domain.md)
- [A damaged tail entry on a new member](damaged-tail.md)
- [State that went back in time, or exists twice](old-state.md)
- [When every copy is on a rolled-back disk](rolled-back-disks.md)
- [Changes that outlive their caller](late-writes.md)
- [Calls that are not polled](unpolled-calls.md)
- [A planned stop of a storage server](planned-stop.md)
- [Counting what an outage affects](outage-status.md)
- [Busy nodes that look dead](busy-nodes.md)
- [Disk errors](disk-errors.md)
- [The health of objects, and the choice between operations](object-health.md)
- [The scrub verifies the oldest data first, by a deadline](scrub.md)

## Migration and background work

- [The migration scheduler](migration-scheduler.md)
- [Hot files](hot-files.md)
- [Restripe through backed objects](restripe.md)
- [Coded fills and repacks](repack.md)
- [Recoding in place](recode.md)
- [Recoding shared codewords in rounds](recode-rounds.md)
- [The leader's syncs of shards](shard-syncs.md)
- [Syncs, frees and verification on the storage server](shard-maintenance.md)
- [Calls beside frequent truncates and renames](frequent-truncates.md)
- [Backed objects count their source's data as extents](unfilled-extents.md)

## Data path

- [The main job](main-job.md)
- [Speed of the write path](write-path.md)
- [Transport](transport.md)
- [Storage engine](storage-engine.md)
- [Direct writes](direct-writes.md)
- [The log on hard disks](hard-disk-log.md)
- [Where the time goes on hard disks](time-on-hard-disks.md)
- [Holes in place of compaction](hole-punching.md)
- [Aged pools, and drains of full disks](aged-pools.md)
- [Coded writes](coded-writes.md)
- [Speed of coded writes and reads](coded-path.md)
- [One durable step for a coded write](staged-writes.md)
- [CPU time and latency of the default write path](data-path.md)
- [MPI-IO as programs use it](mpi-io.md)
- [When a file gets groups, and how coded data fills a pool](coding-groups.md)
- [How many objects and shards a file gets](layout-width.md)
- [Not waiting for the slowest shard](surplus-fragments.md)
- [Small records](small-records.md)
- [Scheduling a hard disk's reads](disk-scheduler.md)
- [Small records on hard disks](hard-disk-reads.md)
- [Reading fragments from hard disks](shard-reads.md)
- [A journal on flash](flash.md)

## Load and slow nodes

- [Flow control](flow-control.md)
- [I/O classes](io-classes.md)
- [Clients got unequal parts of saturated links](unequal-clients.md)
- [Where the calls of a saturated cluster waited during faults](fault-stalls.md)
- [Shares and limits of jobs](job-limits.md)
- [One rule for slow targets](slow-targets.md)
- [Slow and saturated disks](slow-disks.md)
- [A slow link that drops packets](lossy-links.md)
- [Coded checkpoints on 62 servers with one core each](one-core-servers.md)
- [One admission for background work](background-admission.md)
- [Stalls of 0.1.0](stalls-0.1.0.md)

## Metadata

- [The metadata store](metadata-store.md)
- [Namespace and sessions](namespace-and-sessions.md)
- [ESTALE for a name that always exists](replaced-files.md)
- [Programs with many small files](small-files.md)
- [The leader's cost of a small file](small-file-cost.md)
- [Client caching](client-caching.md)
- [Waits in series](lease-waits.md)
- [The control plane at 400 servers and 3,000 clients](control-plane-scale.md)
- [6,000 clients, 12,000 targets and a billion files](dense-scale.md)
- [The metadata leader's load](leader-load.md)
- [Recovering from the loss of all metadata disks](metadata-recovery.md)
- [One cluster clock for file times](cluster-clock.md)
- [A restore decides on positive evidence](restore-decisions.md)
- [Deep trees](deep-trees.md)
- [Unbounded work](unbounded-work.md)

## Space and the archive

- [One account of space](space-account.md)
- [A full target can always delete and start](full-targets.md)
- [Pending frees are counted in bytes](pending-frees.md)
- [Quotas, ACLs and `find`](quotas.md)
- [The trash](trash.md)
- [Reasons for an eviction from the trash](trash-evictions.md)
- [What `undelete` of a directory returns](undelete-removals.md)
- [Access times and policies](policies.md)
- [Archive, release and restore](archive.md)
- [Import](import.md)
- [A verified copy is tied to the tier that reads will use](tier-identity.md)
- [Tier requests follow the tier's rate](tier-rate.md)
- [Repeating silent S3 requests](tier-repetitions.md)
- [Verifying before a release, and restoring fragmented files](release-verification.md)

## The mount

- [Where the time of a slow call goes](slow-calls.md)
- [The mount](fuse-mount.md)
- [Replacing a mount's worker](mount-supervisor.md)
- [The kernel's size and pages](kernel-cache.md)
- [Calls that end at the kernel's size](kernel-size.md)
- [Replies that the kernel has not applied yet](unapplied-replies.md)
- [An exhaustive model of the kernel's size](kernel-size-model.md)
- [Page leases](page-leases.md)
- [Idle page leases](idle-leases.md)
- [Writable pages beside a running overwrite](running-overwrites.md)
- [Page reads that wait for the size](parked-reads.md)
- [A stopped coordinator](stopped-coordinator.md)
- [Many mounts open one file](many-mounts.md)
- [Fortran, CDO and NCO](climate-programs.md)
- [When the kernel gets the inflated size](inflated-size.md)
- [A backing inode for mappings](backing-inode.md)

## Formats and operations

- [Formats that later releases can read](formats.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Opening format version 6](format-version-6.md)
- [Observability](observability.md)

## Testing

- [Simulator](simulator.md)
- [Simulating coded files](simulating-coded-files.md)
- [Simulating overload](simulating-load.md)
- [The fault audit](fault-audit.md)
- [The audit of the promises](promise-audit.md)
- [Real applications, the kernel's cache, and fuzzing](applications.md)
- [Assumptions about libraries and the kernel](assumptions.md)
- [Runs on 400 storage machines](full-size.md)
- [Where the time goes on 400 servers](time-at-full-size.md)
- [Testing on Debian's kernels](stock-kernels.md)
- [Testing upgrades, and shortening CI](upgrade-tests.md)
- [The long checks of 0.5.0](long-checks.md)
