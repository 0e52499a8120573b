# Rolling upgrades

## Problem

Every format change so far needed a stop of all mounts and servers, and a job of several weeks cannot stop. Release 0.4.0 cannot be
changed any more, so the new release alone has to make a mixed cluster work.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the version lives | The row that already held the schema version | A new table. The old binary checks that row at each term, so it refuses a finalized state by itself. |
| How the leader learns a node's version | Explicit reports, tied to an incarnation or a client ID | The range in the connection's handshake. It needs no new message, but a relayed request arrives on the relay's connection. |
| How an old server is refused | The plain `JoinCluster` needs an earlier report | A second join request. Its fallback cannot tell an old leader's `InvalidRequest` from a real refusal, and would replace that refusal's message. |
| A registration between the check and the commit | A lock on the leader | A condition inside apply. A refused command stays in the log, where it would stop the old replicas of a cluster that is not finalized. |
| A new variant before the finalization | A serializer that checks each command against the frozen schema | A required version on each variant. Variants nest three deep, and one forgotten annotation stops every old replica. |
| Raising a target's format | Overwrite the superblock's sector | Write and rename, as for older versions. That needs a free block, and a full file system must fail no target. |

## Switches in apply

Apply had three: the command's version byte, new variants, and the existence of a row. The version byte's conditions now read the cluster
version. Two conditions on rows stay, `has_timeline` and `MANIFEST_CHANGE_COUNT`. In 0.4.0 those rows appear some commands after the
version does, so a term that begins in between skips no IDs. With the cluster version in their place, a new replica would skip IDs
there and an old one would not. The old variants stay for a similar reason: the logs of all earlier versions must still apply.

## Wrong guesses

- A server that had reported version 5 and was then down first counted as ready, since it cannot change its binary without registering.
  An independent tester (a model) showed the cost: such a server may be in the middle of a rollback, and `upgrade status` showed it as
  upgraded while the leader refused it. A down node now has no version, and blocks the finalization.
- The extra round trip before a registration seemed harmless. It moved the servers' heartbeats against the leader's tick, and broke a
  test that needed two servers to be found down in one tick.
