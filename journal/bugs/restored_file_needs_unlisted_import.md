# A restored file needs the source of an unlisted import

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a restore of a backup from before an import, a partly filled file in `lost+found` still needed the source, but `import --status` listed
nothing.

**Cause.** The list had only the imports with a record.

**Fix.** It also has each import whose source backs a file.

**Test.** `an_import_that_is_newer_than_the_backup_is_listed_while_a_file_needs_its_source`.
