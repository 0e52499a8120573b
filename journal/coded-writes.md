# Coded writes

**Conclusion.** The parts below the controller exist and have their own tests, but no file can use them: the metadata service
refuses an explicit code, and a primary refuses a reference. Nothing was measured. The work stopped when the fault harness found
wrong answers in the mount, which come first.

**Problem.** Two copies limit a checkpoint to half of the disks' bandwidth, and writers collect at the slowest server. The client
should encode each large write, send the fragments to the least loaded shards, and commit a small reference to the object.

| Part | State |
|---|---|
| Controller split into state, planning and leader tasks; enums for intents and roles | Done |
| `Striping::coding` and the messages in `protocol/src/coding.rs` | Done |
| Crate `coding`: codec, choice of shards, hedged writes, degraded and hedged reads | Tested against shards in memory |
| References in replication and in both stores; `ListReferences` | Done, but `check_operation` refuses `WriteReference` |
| Shards in both stores; `PutFragment`, `ReadFragment`, `FreeFragments` | Done. Reverting f04d394 restores their creation. |
| `SyncShard` on the server | Draft 4aae998, never compiled |
| Groups, syncs and moves in the controller | Draft c459266, never compiled |
| The client's hooks | Draft 5e8e362, not compiled |
| Prompt frees; references in restripes and uploads; coded fills; repack; commands; simulator | Not begun |

## Decisions

- **A shard is not an object with one replica.** That would reuse the copier, but every barrier, epoch and failover would need
  an exception for a member that may be down. A shard has a `ReplicaId` per location, so indexes, retirement and orphan scans
  serve it unchanged.
- **One call creates, moves, repairs and sweeps a shard.** A shard has one location and any number of older ones, its sources.
  An abort is then a move back, and a destination that fails needs no special case.
- **Codeword IDs are random.** A mount's next worker repeats a write under its old ID, and must not reuse its fragments.
- **Version 1 decodes unchanged.** postcard encodes `Option` like an enum's first two variants, so a third carries the new
  fields of `Striping`.
- **The load signal** is a client's own unanswered bytes plus the queue that the target last reported. A fragment is late after
  three times the latency of its codeword's majority. Hedges have a budget of 5%, which a transfer ignores after one more second.
  These values are untuned.

## Rules that the rest must keep

1. A reference is sent only when k + m fragments are durable on distinct shards of one group.
2. Every change of a shard's location, sources or fence raises the generation.
3. Before every attempt, fragments below their shard's fence are sent again. `ShardClient::store_data` does that.
4. Only a complete primary that has committed the fence's generation lists references.
5. A sync deletes only unreferenced fragments below the fence of its listing.
6. Sources are dropped only after a sync of all objects, frozen ones too, under one fence and one registration.
7. A new registration of a shard's server raises its fence and syncs it.
8. A missing fragment is never a hole. A read fails only if the same reference lacks fragments in an unchanged generation.
