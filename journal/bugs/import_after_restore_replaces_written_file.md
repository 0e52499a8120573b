# After a restore, a repeated pass gives a written file's name the source's bytes (open)

**Found by.** An independent tester (a model).

**Symptom.** A file with two links changed in the source after the backed-up pass, and was written after the publication. The metadata restore
put it into `lost+found` as `new`, and the repeated pass gave its name the source's bytes. A changed name, owner or mode has the same effect.

**Cause,** as read from the source. The last pass gave the file a new ID, which the backup lacks. So the restore knows no path for it.

**Partial fix.** `find_rewritten_file` keeps the ID if only the content has changed, but only for a file with one link, and after the finalization.

**Open:** no fix attempted yet for the other files. Keeping more IDs cannot cover a file that is new in the last pass, and a file's label loses its source's path with the end of its
fill. A whole fix needs the source's inode number in the record and the label of each imported file.

**Test.** The expected-failure test `import_after_restore_replaces_written_file`.
