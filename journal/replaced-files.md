# ESTALE for a name that always exists

**Conclusion.** The leader keeps removed files for 5 s, but only for 30 s after some request has met a deleted file. Replaced
symbolic links are always remembered for 5 s.

## The problem

The kernel sends a lookup, and then a request by file ID. Another mount's rename in between deleted a symbolic link at once, and a
regular file within 250 ms. The kernel repeats the call once, so a slow client failed whenever both tries lost the race.

## Options

| Option | Result |
|---|---|
| Keep every replaced file for 5 s | A loop that writes a checkpoint and renames it would hold 5 s of its writes on a nearly full cluster. |
| Take a layout lock with each lookup | Every `stat` would need a release, and the mount would have to track which thread is repeating a call. |
| Keep files only after a stale handle | Chosen. The kernel's repetition absorbs the first `ESTALE`, and its second lookup finds a file that is kept. |

## A wrong guess

The first version remembered whatever a rename was about to replace. A duplicate of an old rename then remembered a live file, and
answered for it after a later unlink. The simulator found that in 2 of 400 seeds. A file is now forgotten unless the rename deleted it.

## Sizes during concurrent truncates

The library and the leader were suspected of the sizes that were not linearizable through mounts. A test with 24 tasks on four
clients, with and without objects and caches, finds no such size in 19,200 calls, so the cause lies above the library.
