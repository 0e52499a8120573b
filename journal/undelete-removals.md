# What `undelete` of a directory returns

**Decision.** It returns what one process has removed, without that process's temporary files. It lists the removals if it cannot tell which is meant.

## Problem

SQLite commits by unlinking its journal. `undelete` returned the last file of each missing name, and the next open rolled the commit back. Lock files and absent chunks of
Zarr arrays returned too. None of the rejected options was built.

| Option | Verdict |
|---|---|
| A gap in the removal times | A script runs `rm -r` within milliseconds of a commit, and a suspended `rm` has gaps. It remains the fallback for unknown processes. |
| A list of names | `rm -r` can take a hot journal or a write-ahead log, without which the database is corrupt. It only marks a removal that has no other name. |
| The client's ID, which needs no new request | All processes of a mount share it. |
| Whether the remover had created the file | A program that writes its results and removes them by mistake looks the same. |
| The process | Chosen. Its start time is included, because process IDs repeat within a day. |

## What the process alone does not decide

| Case | Rule |
|---|---|
| One program commits, and then removes the tree. | A recursive removal has a listing of the directory open. What the process removed there before is temporary. |
| A program has only used its journal, in a directory that still exists. | A name that one process has removed repeatedly is temporary. |
| A second `undelete` finds only the journal's removal, which is then unambiguous. | A recovered directory remembers its removal, and earlier ones stay earlier. |
| `rm DIR/*; rmdir DIR` | A removal of only directories takes the one earlier removal with it. |

## Journals

Three rounds of patches guessed from names, order and the open directory whether a journal belonged to a removal. Each round fixed its reproducers, and testers found further ones.
One invariant replaced them: **a journal returns only in the same request as the database that it belonged to when one removal took both, and one that may have belonged to it
makes the command fail.** No option overrides that, except the journal's own path. 50,000 random histories with random selections check both halves.

The proof has three parts: one process has removed both; the ID of the later one is at most the highest ID at the earlier removal; and the mount found that the journal's remover did
not have the database open, which SQLite always has. A journal without that proof is reported, unless it is a successor's, another process's commit, or precedes the remover's walk.

The first version lacked the third part, and guessed instead: a journal after its database was no commit, a closed log only repeated its database, and another process's unlink was
always a commit. A tester refuted [each](bugs/undelete_returns_journal_of_later_commit.md) of [the](bugs/undelete_returns_stale_wal.md) [three](bugs/undelete_omits_journal_of_other_process.md)
within 40 minutes. The random histories had missed them, because their model made the same assumptions.

| Rejected | Why |
|---|---|
| No journal that left before its database | Listings are in the order of the names' hashes, so `rm -r` takes the log first in half of all cases. The first design had assumed the order of creation. |
| The metadata looks up the database at each removal | Three more lookups for each unlink, and SQLite's names in apply |
| Birth times instead of IDs | They need no row, but the clock can step. |
| The mount records that the remover has just closed the journal | It adds work to every `close`. A search of `/proc/PID/fd` costs only the unlinks of journals. |

**Cost.** With SQLite on real processes, the earlier rule damaged the database with status 0 in 3 of 19 cases, and this one in none. `undelete` now fails and names the journal where it had
returned it: if the remover had the database open, was a purge, the library or a mount of 0.5.0, and before the finalization.

## Names that cannot return

A tombstone for each evicted file and removed hard link would need its own expiry, and would double the rows of a full trash. Each directory has one row instead, with its
last 16 lost names and a count of the others. A name [keeps its last loss](bugs/undelete_returns_earlier_file_of_lost_name.md) while the trash has another file of it.

## Times

One run each, with a debug build and 3 servers on 4 CPUs of a loaded machine: `undelete` of 1,020 files took 0.16 s, and of 10,020 files 1.1 s. Reading the two files of
`/proc` takes 17 µs. The whole cost for an unlink was not compared with the previous release.
