# A repeated import reported identical files as different

**Found by** an independent tester (a model), in the new comparison of a published import with its source.

**Symptom.** A file or directory had changed between `--prepare` and the last pass. Every repetition of the command then exited with 1.

**Cause.** The comparison needs a change time that is not before the source's, but an inode that a later pass kept had that of the first pass.

**Fix.** A pass sets the change time of each inode that it updates. Directories are compared without it, since 0.5.0 has published such directories too.

**Test.** `import::a_file_that_changed_between_two_passes_equals_its_source`.
