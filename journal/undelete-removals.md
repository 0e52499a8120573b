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
| One program commits, and then removes the tree. | A recursive removal has the directory open. What the process removed there before is temporary. |
| A program has only used its journal, in a directory that still exists. | A name that one process has removed repeatedly is temporary. |
| A second `undelete` finds only the journal's removal, which is then unambiguous. | A recovered directory remembers its removal, and earlier ones stay earlier. |
| `rm DIR/*; rmdir DIR` | A removal of only directories takes the one earlier removal with it. |

A wrong guess that remains possible: with an unknown process, or with a program that closes the directory before it unlinks, a journal that was removed once and just
before the tree returns with it.

## Names that cannot return

A tombstone for each evicted file and removed hard link would need its own expiry, and would double the rows of a full trash. Each directory has one row instead, with its
last 16 lost names and a count of the others.

## Times

One run each, with a debug build and 3 servers on 4 CPUs of a loaded machine: `undelete` of 1,020 files took 0.16 s, and of 10,020 files 1.1 s. Reading the two files of
`/proc` takes 17 µs. The whole cost for an unlink was not compared with the previous release.
