# Replication and reconfiguration

**Conclusion.** A primary orders the writes, and one reconfiguration step serves migration, abort, failover, repair and
restart. The exhaustive model found a stale read, and the simulator a loss of data from a source that was rolled back during
a copy. Both are fixed.

## Problem

A write must be durable on two disks before it returns, a read must never be stale, and both must hold
while replicas are added, removed and lost. Migration, abort, failover, repair and restart could each have
had a protocol. Every one of them would then need testing against every other.

## Choices

These were decided by argument and then checked by the model; only the chosen option was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who orders writes? | A primary, which forwards to the backup | Clients writing both copies: overlapping writers end up in different orders, and a client's death leaves copies that differ. |
| How is a divergent write undone? | It stays in a tail outside the extent index until it commits, so undoing is dropping | Overwriting the range from the new primary: if that primary is then lost, the committed bytes under the divergent write exist nowhere. |
| How does a copy stay consistent with new writes? | The highest committed version of each byte wins, so copies and forwarded writes commute | Ordering copies and writes at the source: it ties the copier to the epoch, and every failover restarts the copy. |
| What keeps a read fresh? | A confirmation from the backup after the read arrives | Read leases: a failover has to wait one out, and safety then rests on clocks. |
| What does a restart do? | The server refuses every epoch older than its new registration | A durable fence per replica: it costs a flush in each activation, and a rolled-back disk loses it anyway. |
| Where does a truncate go? | Into the object's history, with the generation | A side channel from the metadata service: it needs its own ordering against writes, and its own exactly-once rule. |

Taking epochs from one cluster-wide counter was the most useful small decision. One comparison then answers
"is this configuration older than my restart, my rollback, or a deletion that I have forgotten?".

## What the model found

`crates/replication/tests/model` runs the production state machine under stateright.

| Scenario | Unique states |
|---|--:|
| Failover, three write attempts, two reads | 618,638 |
| The primary restarts, two reconfigurations | 177,158 |
| Failover, then the old primary returns | 789,544 |
| {A,B} to {A,R1} to {R1,R2} | 3,183,590 |
| A rolled-back disk, then failover to it | 16,530 |
| Mirror, then swap to a disjoint set | 276,893 |

Its first run found a stale read in an 11-step trace. A new primary admitted a read if its durable state
was complete and its in-memory state was complete. But an empty replica is complete by default, since it
knows of no commit. With the activation and an import both queued for the disk, both tests passed, and the
read was served between the two flushes, from a store without the data. Completeness now counts only
together with the epoch for which it was established.

Reading the code for the same kind of fault found a second one, which the model cannot see because it has
one object. A primary refused an append because of entries that were not committed yet. The client moved
the append to the next object, and a delayed first attempt could still succeed after those entries were
rolled back. Such a refusal now waits until the entries commit.

## What 100,000 simulated seeds found

Three seeds lost data, after 17,000 others had passed. A destination asked its source for the versions that
it held, copied them in chunks, and then recorded all of them as covered. If the source restarted on a
rolled-back disk between two chunks, it answered the rest of the scan from its older state. The destination
counted as complete with old bytes in it, and later passed them to the source. "Committed data never changes"
was true, but "a replica's coverage never shrinks" was an unstated assumption. The model missed it because it
copies in one step. A version now counts as copied only if the source covered it for every chunk.
