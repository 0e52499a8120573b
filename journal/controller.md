# The controller

**Conclusion.** A file's objects are part of its one record, which one reconciler changes with commands that are conditional
on its revision. A migration's phase follows from the write sets, so failover needs no case for each phase.
[no-spare-domain.md](no-spare-domain.md) later extended reads from a lone copy to unsealed files.

The controller must fail over, repair and migrate while its own leader may change at any step. Unless a
figure is given, an alternative below was considered and not built.

## One record per file, one reconciler per record

A table of objects would make a single object's failover cheaper. But a swap, a truncate and a seal each
involve all of a file's objects, and a server's failure hits files, not objects, in the order of their use.
So the objects are part of the file's record, and a command is conditional on one revision number. All
indexes and counts are derived by comparing the record before and after, in one function. The cost is that
each command rewrites the whole record, which grows with the stripe count. An empty file's record is at most
32 bytes.

A migration has no stored phase of its own. The phase follows from whether the destinations are in the write
sets, so failover needs no case per phase: it promotes the destination of a failed source, and abandons a
failed destination.

## Reads with one copy left and no spare failure domain

Every read is confirmed by the whole write set, so reads stop unless the write set shrinks to the survivor.
The obvious shrink is unsafe. The survivor becomes the only witness of its epoch, so the loss of its disk
blocks the object for good, although the other copy has every byte.

The write set therefore shrinks only in a sealed generation, and commits nothing there, not even a truncate.
The earlier write set stays on the list to fence, and the single-member one leaves that list once its server
registers again. An unsealed file's reads wait with its writes.

## Spreading a file's backups

Each backup goes greedily to the least loaded server among those that follow its primary on a ring. With equal
servers that gives a perfect rotation. With racks or unequal free space, the last object can find no unused
server. The table counts the files, of 1,000 striped over all servers, in which some server got a third
replica, when the best of several attempts is kept.

| Servers | Failure domains | Free space | 1 attempt | 4 attempts | 16 attempts |
|---|---|---|---|---|---|
| 8 | 8 | equal | 0 | 0 | 0 |
| 8 | 8 | 65 to 100 GiB | 18 | 0 | 0 |
| 8 | 4 | equal | 203 | 10 | 0 |
| 32 | 8 | 65 to 100 GiB | 126 | 1 | 0 |

Four attempts remove nearly all of it, and planning time grows with the number of attempts.

## Rules that came from reasoning about races

- **A registration names its process.** A duplicate of a registration carries an old flush counter. Taken as
  a new one, it would mark the disk as rolled back and make the running server exit.
- **An unknown disk that holds replicas is refused.** Otherwise a new cluster would delete an old cluster's
  data as orphans.
- **A client's complaint about a primary waits for one heartbeat.** Swapping roles with a dead server would
  cost a second timeout before it is replaced.
- **Draining servers take new objects as a last resort.** The first version never used them, so draining one
  of two servers would have stopped all writes to new files.
