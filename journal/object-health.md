# The health of objects, and the choice between operations

**Problem.** Eight known issues had one cause. Only the leader could infer that an object was lost, so no command could omit one. Seals and
swaps waited for it forever, and each operation had an exception of its own for damaged files.

## Where the health is stored

| Option | Result |
|---|---|
| A new field of the object's record | Impossible, because formats only grow at the end of an enum. |
| A table beside the records | Not built. Each of the record's readers would need a second read, and one that forgot it would see an intact object. |
| An empty range after the damaged ranges | Chosen. `Damage` hides the encoding, and an intact object has the bytes of version 4. |

The health belongs to an epoch. A disk returns only with a registration, which needs a new epoch, and the command that starts that epoch
resets the health. So no barrier omits an object that serves requests.

## A file that loses an object before its seal

The plan was a seal that marks its size as a lower bound. Reading the client showed two faults in it. A mount of version 4 would take
that size for the end of the file, and return a short file without an error. And a file whose writer stays never reaches a seal.

So the file stays unsealed, as beside a read-only write set. Every client already asks all objects for the size of such a file, and fails if one
is lost. That gives `EIO` for appends and at the end of the file without any new message.

- `stat` reports the lower bound, because most programs call it. If no byte below the bound is in a lost object, it adds one unreadable
  byte. Otherwise `tar` would store a short file and succeed.
- A page lease needs a subscription at every object. Omitting the lost ones would let a returned object take writes without a recall. The first
  version opened such a file for reading without a lease. An independent tester (a model) showed that the kernel then ended AIO and `sendfile` at the
  lower bound, without an error. The mount now inflates the size, and page reads fail. The tester also made `tar --sparse` succeed, because the lost bytes
  counted as a hole; the block count now covers the size.
- The record keeps each truncate that a lost object lacks. Merging them is wrong: the object may have applied the first, and taken writes after
  it. So new truncates are refused, which bounds the list.

The check before a barrier was meant to go, but stays. Without it, a failed write costs a sealed file its exact size and its clean archive copy.

## A partial copy without a spare domain

Two tests have the same state, a finished partial copy whose source is down. One requires that the copy serves reads. The other requires
that the source serves them if it returns after the copy has failed. The copy therefore takes over only for a waiting client.

The first attempt counted a copy as finished after three passes without progress, and failed the test. A pass over a corrupt source ends
with an error, even when it has stored the damage. The rule now accepts that error from a call that stores damage.

## A failed disk

Its server has reported the failure, so the fence of a read-only write set on it is waived after 12 s, as after a removal. That covers the 7.5 s
in which a primary refuses late write-backs. A disk is never declared lost by a timeout, which [lost synced writes](bugs/late_disk_loses_synced_write.md).
`server declare-lost` leaves that decision to an administrator.

## Operations

Seal, backing and migration stay independent. `select_operation` decides for one running activity, and a request gets the strictest decision.
Writing the table out showed that a recovery was noticed only at the head of the queue, and that it waited for shards that could not move back.

Treating every replica outside its file's placement as pending work was rejected: a full pool and a drain put replicas there on purpose. An abort
queues a migration for exactly the replicas that it could not discard.

## What ran

The reproducers of the two issues about a failed disk and a cancellation first still failed on real processes. The former shared `/dev/shm` with servers in other
mount namespaces, which delete a counter record whose directory they cannot see. The returned copy was then unproven, and rightly waited. With a
private `/dev/shm` it passed 4 of 4 runs. In the latter, the return inherited the cancelled migration's limit of 1 MiB/s, so it now has none.

The simulator passed 600 seeds, of which about 40% lose an object. Without the seal's timer, 5 of 6 seeds failed the check for a reason to wait.
