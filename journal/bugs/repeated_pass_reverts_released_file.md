# A repeated pass reverts a released file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a restore of a backup from before the publication, the last pass gave a written and released file the source's bytes again, if the source's
access time had changed.

**Cause.** `set_imported_source` took a file without objects for an unwritten one. The pass also reset the mode and the times of written files.

**Fix.** A file is unwritten only if it has no objects and no archive copy, and the source backs all of it. A pass at most adds a hard link to any other file.

**Test.** `no_file_of_a_restored_import_disappears_or_reverts`.
