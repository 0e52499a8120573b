# Recovering from the loss of all metadata disks

**Conclusion.** A backup keeps the names, and the targets keep the layouts. Each replica stores a label with its file's owner and
record. A restore only turns labels and replica states into records, and the ordinary reconfiguration and shard syncs do the rest.
It runs offline, writes only its own directory, and retires no replica that it has found, so it can be repeated.

## Problem

A copy of the metadata directories is useless after the first drain: it names replicas that are deleted, and the
[rollback check](old-state.md) suspends it. The identity that a replica stored (file, object, stripe) cannot rebuild a layout either.
It lacks the owner, the code, a size that was set before the first write, which objects are frozen, the backing, and the truncates that only
some objects have committed.

## Designs

Only the chosen ones were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where does the label go? | Beside the replica's state, sent with `Configure`, activations and generation changes. It adds a log operation, but no message. Only a `chown` to another owner sends a `Configure` of its own. | In the identity: it misses every later `chown` and restripe. In the history: it changes three stored types. The whole record: quadratic in the stripe count. |
| Who lists the targets? | Unregistered servers push their lists to the restore, which listens at the first replica's address. So it finds servers that joined later, and no client can write meanwhile. | The restore calls the backup's addresses: it misses new servers, and registered ones keep taking writes. |
| Where is the list sorted? | In a temporary table of the new state | In memory: hundreds of millions of rows |
| How do the replicas get the state? | The first is the only voter, and the others join as empty ones. Only the first address may restore. | One restore on each machine founds several clusters. |
| What about old positions and capabilities? | A new capability key makes both foreign. | Importing the positions: a server that returns later would suspend the cluster for good. |
| Where does a doubtful file go? | To `lost+found` | It keeps its name: a program would read old bytes without an error. |

## Checks

Seven servers, with writers on seven files, a drain and random migrations, restripes and repacks. The metadata replicas were killed at a random
moment, with or 0.3 s before the servers, and a third of the runs also lost a server. In 30 of 30 runs every acknowledged write was read
back, and `mirror verify` passed. Most runs left a few orphans, which the old cluster had retired but not yet deleted.

One run on tmpfs of a machine that other builds saturated: the backup of 100,000 files took 0.8 s and 25 MB. The restore of 110,000 took 11 s, of which 3 s is the
wait for unknown servers, and 250 MB of memory. At that rate 100 million files take two hours; that was not run.

## Limits

- A server that joined after the backup is awaited only if some surviving label counts it. Otherwise its files look deleted until the
  restore is repeated with it.
- A release leaves no label, so a file without replicas counts as released to its newest copy. With two lost failure domains that is reported as `outdated`.
- The sweep of an `outdated` coded file can delete fragments that only its lost, later history refers to.
- [Later](restore-decisions.md), one table replaced the rules for each file, and the simulator ran restores.

## New addresses

The Raft membership stores IP addresses, and only a leader can change it. Storing host names would not help a cluster that is configured
by IP address. So the start-up probe, which already asks the configured addresses, maps each replica ID to where it answered, and the leader then
commits those. A member that still answers at its old address has not moved; otherwise a copy of its disk could vote beside it.
