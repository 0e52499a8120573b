# Formats that later releases can read

**Conclusion.** A tracing deserializer writes each serialized format to a `.schema` file, so a test notices a change. Peers
exchange a range of wire versions, which permits a later rolling upgrade. `lsm-tree` stays pinned and on its hidden
interfaces, because reads through the supported ones wait for flushes.

The first release fixes every disk and wire format. This review asked what could change one unnoticed, and what would keep
a later release from changing one on purpose.

## Noticing a change

postcard encodes by position. The only test across builds was the release fixture, which covers the variants that its
workload produces and no message. openraft's votes, log IDs, entries and memberships are stored and sent as its own types, under
a version requirement that allowed any 0.10 release.

| Option | Result |
|---|---|
| Sample values with expected bytes | Not built. Each variant needs a hand-written sample, and nothing notices a missing one. |
| `serde-reflection` 0.6 | Read, not run. It completes only the root's enum, so every nested enum must be listed. It identifies types by serde's name, which all `Result`s share. |
| Our own copies of openraft's types | Not built. They would have the same bytes, so they can be added when an upgrade needs them. |
| A tracing deserializer (chosen) | It finds every variant from the roots, including those of other libraries. Six text files describe all formats. |

openraft is now pinned, because `cargo install` ignores the lock file by default. The tracer does not see hand-written
encodings: keys, record headers and the archive. The fixture covers those.

## Making a change

**The version exchange could not have supported a rolling upgrade.** Each side sent one number and required equality, and the
accepting side sends first. A later server would have had to announce its own version before it knew its client's, so
it could not have served this release's mounts. Both sides now send a range, in the same four bytes.

Rows have no version of their own. postcard ignores trailing bytes, so a later release can append fields to a row, and
tell an old row by its length, without rewriting 100 million of them.

## lsm-tree stays on its hidden interfaces

Read in lsm-tree and fjall 3.1.14, not measured:

| Need | The supported interface |
|---|---|
| Reads that never wait for a flush | `get` and `range` take the lock of the version history. Each ingestion and compaction holds it while it flushes the manifest, its directory and its pointer. Point reads run on the service's threads, and commands read too, so a slow flush would stop both. |
| A snapshot as files | Neither library lists or pins a version's files. Sending rows decodes and rewrites the whole state. |
| A verified manifest | Its checksum is stored but never compared. |
| Weak tombstones | Counting a key's versions needs the tables. |

fjall reads through the same tree. The hidden calls are all in `consensus/src/raft/state`, behind the `View` trait, and the
version is pinned. The files are in the library's ordinary format 3, so a later release can read them through the supported interface
and move to another store.
