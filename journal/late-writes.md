# Changes that outlive their caller

**Conclusion.** Whatever releases a caller or its locks waits for the real expiry of that caller's attempts. A change that no
deadline can withdraw runs to its end instead. The outcome of a write outlives its object by a day.

## The problem

The mount waited a fixed 4.4 s after a kill, but an attempt's lifetime grows to 64 s on a link that is too slow for 4 s. With
1 MiB at 0.9 Mbit/s, a process that was killed during its sixth attempt overwrote a later write under the same lock. It is now
reaped 11.7 s after the kill, and the later write survives. The simulator had missed this: it had no slow links, and assumed the same 4.4 s.

Reading the code for the same kind of fault found five more:

| Case | Now |
|---|---|
| The library unlocked or closed while a dropped write was in flight | Both wait for its expiry. |
| A metadata change failed or was killed, and the network delivered it later | Each attempt has a deadline on the leader's clock. It costs a client one round trip in 20 s. |
| A killed truncate erased later writes | Once sent, it runs to its end, and the process exits after it. It is not sent into an outage that began over 2 s before. |
| A truncate was committed, its lock expired, and it reached the objects after the next holder's writes | A lock waits for committed truncates. |
| An append failed or was killed between its two parts | It checks the space first, and then runs to its end. |

The release of an expired session's locks was right already: an attempt under a lock expires with the session's lease.

Random slow links alone did not expose the fixed wait: 0 of 64 seeds failed, because a run rarely had over three expired attempts. With
a writer that slows its own link for one write, and reads the range twice after its cancellation, 6 of 400 seeds fail.

## Options that were not built

- **Cancel an attempt with an empty mutation of the same ID.** That shortens the wait only on a slow link that still works, and needs
  the wait for expiry as its fallback.
- **A deadline for truncates.** A deposed leader's entry can commit later, and writes do not pass the leader, so they cannot wait for it.
- **Let readers complete a failed append.** Seal, truncate, archive and leased reads would each have to know about uncopied overflows.

## The outcome of a write to a freed object

The file's content cannot tell "never applied" from "applied and overwritten". Keeping the old objects for an expired session would
keep their space, and block the file's migrations, for a client that may never return. So the command that frees an object stores its
write table, one entry for each client that wrote it. We considered storing only the entries of expired clients, but that needs a
table of them and a second code path that almost never runs.

## An overflow that overwrote a write

A primary has no extent index, so it cannot skip the written bytes itself. The precedence of a fill does not fit, because a fill also
loses to every earlier truncate. A copy that is conditional on the object's last version would starve beside other writers. So the
primary watches only the overflow's range while the client maps its holes. That also replaced the code that asked the old objects of a
restripe which parts they had copied.

## An overflow that was lost to a merged truncate

An object keeps its last 16 ascending truncates, and merged older ones into the lower offset and the later generation. A stalled
appender then took a truncate from before its append for a later one. An unbounded list would grow with every extending `ftruncate`,
and travels in each size query. A truncate offset in each entry of the write table would change the disk format. Instead two
truncates are not merged while an entry of the write table starts between their offsets, which is where an append between them
starts. A file without appends still keeps 16.
