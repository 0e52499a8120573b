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

**Open fault (seed 36581).** The write also vanishes if the lone copy's server only restarts: `drop_ended_read_only_sets` drops the
provisional set when it registers again. A change would alter the replay of a version 1 command, so the fix needs a new command.
