# A purge deleted on a backup's evidence

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a metadata restore, a purge took a file 25 s after its read, with `--age 60s`. A rule that had been removed after the backup ran again.

**Cause.** The restore kept the backup's rules and access times, and lost the reads, changes and moves since.

**Fix.** The restore counts as a read of every file. It suspends all rules and names them, and `policy run` resumes each.

**Test.** `a_restore_suspends_the_rules_and_counts_as_a_use_of_every_file`.

**Cost.** No rule with an age except `archive` selects a file for that age after a restore, and `find --atime +N` lists none for N days.
