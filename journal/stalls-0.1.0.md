# Stalls of 0.1.0

**Conclusion.** In two runs of 30 minutes, no call took over 3.0 s under a single fault. A repetition on 14 machines had 49
calls over 5 s, and one of 8.7 s, under saturation during drains. None of these runs had a wrong result.

These runs precede page leases.

Each figure is the slowest call of any checked client during a fault and its recovery, in seconds, over all faults of that
kind. The first of a pair is under [the harness's workload](../docs/internals/testing.md#workload) at up to 100 MB/s per client machine, with
continuous migrations, restripes and drains. The second is while 32 more threads per client machine saturate the cluster;
`-` means that no such call was recorded. The cluster had five metadata replicas and six storage servers.

| Fault | One machine | 14 machines |
|---|---|---|
| None | 0.1 / 1.3 | 0.9 / 3.0 |
| Storage server: killed, or its power cut | 1.0 / 1.4 | 1.2 / 2.5 |
| Storage server: paused | 1.2 / 0.9 | 1.3 / - |
| Storage server: empty disk, or machine destroyed | 1.0 / 1.3 | 1.1 / 2.4 |
| Storage server: rolled-back disk | 0.9 / 1.3 | |
| Storage server: corrupt bytes, then an empty disk | 1.0 / 1.1 | |
| Storage server: full disk | 0.5 / 1.0 | 0.5 / 2.1 |
| Storage server: failed disk | 0.5 / 0.7 | |
| Storage server: stalled disk | 0.8 / 2.0 | |
| Storage server: slow disk | 0.9 / 1.4 | 1.6 / 1.4 |
| Storage server: cut off | | 0.3 / 1.8 |
| Storage server: cut off in one direction | | 1.3 / 2.7 |
| Link between two storage servers | | 1.1 / - |
| Link between a client and a storage server | | 1.3 / - |
| Links between a storage server and all metadata replicas | | 0.9 / - |
| Metadata leader: killed | 1.0 / 2.7 | 1.1 / 2.9 |
| Metadata leader: paused | 1.1 / 2.5 | 1.4 / 3.0 |
| Metadata leader: rolled-back, empty, stalled or failed disk | 2.5 / 2.6 | |
| Metadata follower: killed or paused | 0.1 / 0.3 | |
| Any metadata replica: power cut, cut off or destroyed | | 1.4 / 2.0 |
| Link from a client to each metadata replica in turn | | 1.1 / 1.7 |
| Links from all storage servers to each metadata replica in turn | | 2.2 / 1.8 |
| Rolling restart | 1.5 / 0.6 | 1.7 / 2.1 |
| A client: evicted; another one killed, cut off or without power | 0.7 / 0.7 | 1.1 / 2.9 |

The slow disks on 14 machines were limited to 20 operations or 5 MiB a second. Neither run had a wrong result, an
unpermitted error or a stall over the limit. Both ended with full redundancy, a clean `fsck` and no leaked replica.

**Saturation can pass the limit.** The same two runs were repeated at b4b77c0 with other seeds, and are not in the table. Neither had a wrong result.

| Run | Slowest call under a single fault, without / with saturation | Violations |
|---|---|---|
| One machine | 2.5 / 2.5 | None |
| 14 machines | 3.3 / **8.7** | 49 calls over 5 s, in two periods of saturation during drains; one `EIO` after a long partition, whose cause is removed |

In shorter saturated runs with only two or three usable storage servers, calls took up to 8.2 s.

After an outage, the last waiting call returned this long after the restart or repair began:

| Outage | One machine | 14 machines |
|---|---|---|
| All servers killed, or their power cut at once | 2.7 / 2.9 | 1.6 / 3.5 |
| All servers and mounts killed | 1.5 / 1.4 | |
| All storage servers paused, or cut off from the client | 0.4 / - | 1.0 / 0.6 |
| The client itself paused or cut off, for up to 45 s | 1.5 / 1.5 | 0.8 / 0.9 |

| | One machine | 14 machines |
|---|---|---|
| Command | `stripefs-harness run --seconds 1800 --seed 1558 --disk-images --saturating-threads 32` | [`workload`, `check` and `settle`](../docs/internals/testing.md#on-several-machines) on two client machines with three mounts each |
| Hardware | A virtual machine with 8 cores, XFS images on tmpfs, Linux 7.3 | Virtual machines with 2 (servers) or 4 (client) cores, a tunnelled network with a round trip of at least 2 ms, Linux 7.3 |
| Length and commit | 30 minutes at 4065a70, 3.9 million calls | 30 minutes at 4065a70, 4.8 million calls |
| Faults | 189, most for up to 6.5 s; one server stayed down for 5 minutes | 66, most for about 7 s; one destroyed machine stayed away for 8 minutes |

Both used release builds without link-time optimization. Speeds vary between these virtual machines by up to a factor of 2,
and many figures rest on one to three faults.
