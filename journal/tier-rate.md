# Tier requests follow the tier's rate

## The problem

An independent tester (a model) ran the archive against an S3 mock with a shared link.

| Case | Result | Cause |
|---|---|---|
| Four files of 64 MiB at 512 KiB/s | No chunk in 660 s, after 330 MiB | 16 uploads shared the link, and timed out together after 300 s |
| Twelve releases at 5 MiB/s | A read of 1 MiB took 8.0 to 8.6 s | The reader had one connection among dozens |
| A latency of 1.1 s | `tier configure` failed | 2 s for a write and a read |
| No `DeleteObjects` | Copies stayed, without a warning | No other deletion, and any success ended the outage |

## The decision

The link is common to all servers, and only the leader sees all background transfers. So it has one window of bytes for each direction
(`controller/src/archive/transfers.rs`), which needs no new message and works before the finalization. Readers never pass through it.

These options were rejected on paper, and not built:

| Option | Why not |
|---|---|
| A window on each server, like that of the fills | Its minimum is one chunk per server, so 100 servers still overload a slow link. |
| The lowest duration as the base | If the first transfers already share the link, the base includes their queue, and the window keeps it. The base therefore comes from a transfer that ran alone. |
| One base for all sizes, or a window that counts transfers | Small files would open the window for the large chunks that follow them. |
| A timeout on the progress of an upload | `object_store` does not report it, and its read timeout also covers the request's body. Uploads get 4 times the longest recent duration instead, and at least 300 s. |
| Single deletions only | A large copy would stay half deleted, with its manifest, for much longer. |
| A deletion in the probe of `tier configure` | It would refuse a change of keys for a full tier. A failing deletion has its own condition instead. |
| Session tokens in the metadata | They expire within hours, and each renewal would be a reconfiguration that ends all running requests. |

## Results

These are from an optimized test build on a busy machine: three runs of the read, and one of each other case.

| Case | 0.4.0 | Now |
|---|---|---|
| Three chunks at 512 KiB/s | None in 660 s, in the tester's run | 184 s including the set-up, with 89 MiB sent |
| The read beside twelve releases | 8.6 s (one run) | 1.8 to 1.9 s |
| A latency of 1.1 s | Refused | Accepted |
| No `DeleteObjects` | 2 objects after 30 s | None |

## What remains

- Transfers that run when the link slows down are not interrupted, so a reader shares it with them until they end.
- Deletions and manifest updates keep a fixed concurrency. They are small, and cannot take the request slots that readers need.
- `updatedb` reads its list of pruned types from a file of another package, which this one must not edit. The manual says what to add.
- The same tester's reader of 32 KiB beside 1,024 queued random writes to its file is not a case of the tier, and is unchanged: 0.50 to 0.73 MiB/s in three runs,
  against 5.2 to 7.1 MiB/s if the writes go to another file. Its slowest read took 0.31 s, so no guarantee is broken. The cause is not established.
