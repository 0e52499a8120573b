# Formats that later releases can read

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

## lsm-tree

The store first kept the library's hidden interfaces. [metadata-store.md](metadata-store.md#supported-interfaces-only) has the cost of leaving them.
