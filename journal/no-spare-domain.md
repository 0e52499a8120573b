# Reads without a spare failure domain

**Conclusion.** A lone copy of an unsealed file serves reads in a read-only epoch that commits nothing. Its tail is laid over its
store, and generation changes join that tail.

## The problem

Read-only epochs existed only for sealed files, whose tails are known to be committed. With a server down and no domain or no space
for a replacement, reads and `stat` of every open file hung, and so did those of a file that was closed or truncated meanwhile.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Serve the committed state only | A backup learns of a commit up to 100 ms late, so it would hide acknowledged writes. |
| Make reads wait where they overlap the tail | A file that was being appended to always has a tail, so `stat` and `cat` would still hang. |
| Commit the tail on the one copy | Every later epoch would need that disk. Its loss would then lose the file, although the other copy has every acknowledged write. |
| Serve the tail without committing it | Chosen. Its cost: if that disk is lost too, an unacknowledged write that a read has seen can disappear until its client repeats it. |

The store does not record that an epoch is read-only, so such a primary is not unloaded. A restart needs a new epoch anyway.

## A restart of the lone copy (seed 36581)

The first version treated such a write set like a sealed file's: its server's next registration stops its reads, so it was dropped
from the sets to fence. If that server was then out of reach and the other copy returned, the next epoch took the other copy's
history, which lacked a write that a read had returned.

A write set now records whether it began in an unsealed file. Such a **provisional** set is fenced until its disk is lost, removed or
rolled back. That costs no availability that the object had before the restart. A new command was expected to be necessary, but is
not: version 1 made read-only sets only for sealed files, and its Boolean encodes like the first two variants of `AccessMode`.

## The loss of the lone copy's disk (seed 47882)

This was the cost in the table. It seemed that no protocol could remove it, since a lone backup cannot tell an acknowledged entry of its
tail from one that its crashed primary never flushed. That guess was wrong: the controller now saves the lone copy's history and tail in the
metadata before the first read, so they outlive that disk. [The bug's note](bugs/K9_read_write_vanishes.md) has that design.
