# Syncs, frees and verification on the storage server

**Conclusion.** A sync streams references in file order, the engine reports overwritten codewords, and a primary's scrub follows its references.

| Decision | Rejected | Why |
|---|---|---|
| A sync looks up each page of references, and keeps a hash of each referenced key | Comparing ranges of 65,536 keys (an uncompiled draft) | Keys are random, so each range listed all references again, and copied a sparse sample of the log. |
| One batch has the fragments of all objects | A task for each object (an uncompiled draft) | Their fragments alternate in the source's log. |
| The engine reports the references that a commit hides | The primary reads the index before each write | The engine visits those extents anyway. |
| A codeword is dead if the replica covers its version and has none of its bytes | The replica is a complete primary | A deposed primary can import part of a newer codeword and still count as complete. |
| The scrub of a primary's target asks the leader to verify its object | A task on the leader | The targets' scrubs already spread and pace the work. The leader adds the current routes. |
| A verification replaces a wrong fragment | It deletes the fragment, and starts a sync | It could delete one that a sync had just restored. |

With 8 servers limited to 30 MiB/s and 128 writers of 2 GiB, a drain of two that began at 30% took 3.7 s of the writers' 14.7 s. They reached 140 MiB/s;
six such servers carry 144 (one run).
