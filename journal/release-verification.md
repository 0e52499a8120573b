# Verifying before a release, and restoring fragmented files

**Conclusion.** A release reads every block of the archive copy first, with no switch to skip it. A restore keeps at most 256
extents of an object in flight, and stores each once.

## Release

A release compared only the sizes of the chunks. With a flipped bit in the tier it freed the last intact copy,
even while `status` named that copy as corrupt.

- Refusing only a copy that is known to be damaged would have closed that case, and no other: nothing reads a copy
  between its upload and its restore. Not built.
- The verification does not resume after a pause or a leader change, although an upload does. A stored cursor could be
  weeks old when the job continues.
- A damaged copy is discarded only if the file is online. The copy behind a restore is kept, so that putting the
  object back repairs the file. A copy in Glacier is kept too, because it is probably intact.

The cost is one read of the file from the tier for each release.

## Fragmented files

The file has 500,000 extents of 8 bytes, and one thread writes to it during its restore. Each row is one run of a
development build on tmpfs, while other builds loaded the machine, so only the orders of magnitude count.

| Version | Slowest write | Restore |
|---|--:|--:|
| All extents of a chunk queued at once (as reported) | 13 s | |
| 256 in flight | 0.06 s | not finished after 90 s |
| Also each chunk queued once, and filled extents dropped from a fetch | 0.08 s | 20 s |

The first guess was that the queue was the whole fault. It hid a second one: the fill queued a chunk once for each page
of 1,024 extents, 64 times here. Because a hole never counts as filled, each pass fetched and stored the whole chunk again.

One mutation with many extents would make the restore faster, but changes the replication and disk formats. Not built.
