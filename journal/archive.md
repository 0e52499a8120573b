# Archive, release and restore

**Conclusion.** Each server sizes one window for fills and read-ahead by the latency of its fetches, and a fill starts 250 ms
after the first read. That read then took at most 239 ms, while the fill used 98 to 99% of the tier. One check before every
store of a file's record decides whether its copy is dirty.

## Problem

A reader of a released file must get its first bytes in 250 ms from a tier with 100 MB/s and 20 ms per request,
while the fill uses 85% of that tier. A release must never drop a write.

## Decisions

These alternatives were rejected on paper.

| Question | Choice | Rejected, and why |
|---|---|---|
| When is a copy dirty? | One check before every store of a file's record: unsealed, or another size | A flag set by each command: a restripe unseals files too, and the next command would forget it. The generation: every swap raises it. |
| Where are the checksums? | After each 64 KiB block, over the key and the block's index | In a header or the manifest: a second request per range, or a manifest of 25 MB for 200 GB. |
| Holes | An exact table in each chunk that has any; its checksum is in the object's name | A bitmap of blocks fills small holes. With a plain name, a delayed upload could replace a verified chunk with other bytes. |
| Large objects | One object per 16 MiB | Multipart uploads cannot be shared by servers through `object_store`, and leave invisible parts behind. |
| Configuration | Replicated, and sent with heartbeat replies | A file per server can differ between servers, and changing keys needs restarts. |
| Missing or unreachable? | Missing only if the archive's directory exists, or the bucket can be listed | The marker object: deleting every object would then make reads wait instead of fail. |
| The upload's state | It stays first in the file's queue, as one task | As the file's running migration it would block a drain for hours. |

`object_store` flushes nothing by default; `with_fsync` flushes the file and its directories. Its listing hides
the temporary file of an interrupted write, so a directory's copies are deleted without it. Its throttle limits
each request separately, so the benchmark's tier shares one link between processes through a lock file.

## Reads against the fill

The fill of a restripe keeps 8 MiB per object in flight, and so does read-ahead per reader. On a shared link of
100 MB/s that computes to 640 ms for a read of 1 MiB with 8 objects, and to 5.8 s with 64 readers. That version
was not run. Each server instead sizes one window for both by the latency of its fetches.

| Version (debug build, load average 140 to 210) | Open and first read: median, maximum | Read during the fill: maximum | Share of the tier |
|---|---|---|---|
| Window; 1 GiB, one run | 206, 291 ms | 144 ms | 97% |
| Window, and the fill starts 250 ms after a read starts the restore; 4 GiB, three runs | 102 to 127, 216 to 239 ms | 165 to 200 ms | 98 to 99% |

The first read had competed with the first fetch of every object. Each server keeps at least one fetch of 1 MiB
in flight, so a file on 32 servers should see about 350 ms on this tier; that was not measured.

## Wrong guesses

- `restore` first believed a recorded error once it had lasted 3 s. Under load a repaired object was still
  reported as corrupt. An explicit restore now clears the error and discards the calls in flight.
- A restore that was started with `-W 1K` could never be made faster, and a test waited for five minutes. A second
  `restore` now replaces the limit.
- A primary keeps its backing in memory only. In one simulator seed it was unloaded between each `Configure` and the
  next fill call a second later, so the fill never ended. The call now follows within 100 ms.

## Three limits on a fill

A fill is limited by the local link, by its commit latency and, from the archive, by the fetch window. The first looked redundant, and
stays (read, not measured). The commit window sees only the time after a fetch. If the receiving link is the bottleneck, chunks
arrive one at a time and commit quickly, so that window grows to 8 MiB of fetches, and a read's fetch waits behind them.
A restripe has no fetch window to prevent that, and read-ahead and uploads need the link's limit in any case.
