# A stale replica brings an unlinked file back

**Found by.** Reading, and then shown on real processes in 2 of 2 runs.

**Symptom.** A file on the servers A and B is overwritten while A is down, and unlinked. The metadata and B are lost. A restore with A gives the file its name
and its old content, lists nothing, and exits with 0. With B present, the file is `outdated`.

**Cause.** The loss of B explains why the peer of A's replica is absent. The later write set would refute that, but was deleted with the file. All replicas
are then as if the file had never been changed, and a restore must report that file as intact after the loss of one server.

**Failed attempt.** An object without its peer counted as superseded if the label of its disk lacked the last epoch that any disk had. That listed the file
of the reproducer. But 15 of 100 seeds with `--restore` then failed, each because one lost server had moved an intact file to `lost+found`. A disk's epoch does not
tell which files have changed without it. The attempt was reverted.

| Alternative, compared on paper | Why not |
|---|---|
| Delete the file only after its stale replicas | While a server is down, no file that has had a replica there would free its space. |
| Keep an empty replica with a last label until the stale ones are deleted | It would work, but needs a new state of replicas and of their deletion. It was not built. |

**Test.** The expected failure `stale_replica_revives_unlinked_file`.

**A related case, fixed.** A repeated restore keeps the replicas of the branch that it rejects. After an unlink of the file, a further restore of the same
backup found only those, and reported the file as intact. The simulator found that. A branch that a later restore has not continued now makes its file `outdated`.
