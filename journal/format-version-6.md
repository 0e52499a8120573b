# Opening format version 6

**Problem.** 0.5.0 can run, or be stopped, before its own finalization, with data of version 4. This release keeps no code for a closed gate of version 5, so that data must rise.

| Option | Outcome |
|---|---|
| Raise it in `BeginTerm`, as data of versions 1 to 3 rose to 4 | Rejected. The start of access times would not be recorded, so a purge would take files that were read. Recording it there would make replicas of 0.5.0 diverge. |
| Refuse such data until 0.5.0 has finalized it | Rejected. Stored data must open. |
| The first leader commits the `FinalizeUpgrade` of version 5 | Chosen. Both releases apply it alike, and a crash before it leaves it to the next leader. It checks no node, so the changelog says to finish that upgrade first. |

A leader of 0.5.0 calls its cluster finalized at version 5, so the CLI compares with its own version too.

**Deleted tests.** Three tests built their state with the leader of version 4: a repack that began as a restripe, a cached size within a dead appender's record, and a release beside an append that the copy lacks.
An independent tester (a model) judged that the first and the last still need a replacement, because data of 0.4.0 can have those states. The code for both remains, and has no test of its own.
