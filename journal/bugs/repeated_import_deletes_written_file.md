# A repeated pass deletes a written file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a restore of a backup from before the publication, the last pass deleted each written file whose source had changed, was absent or was
unreadable. `import --remove` deleted all of them.

**Cause.** A pass took an unpublished file for an unwritten one, and a name that it could not describe for an absent one.

**Fix.** The leader omits each name with a written file at or below it, and the command lists it. Apply refuses to delete such a file from version 6 on.
`--remove` checks the whole tree first, and `--publish` serves a source that is gone. A pass removes only names that the source's listing lacks.
[import.md](../import.md#written-files-in-a-prepared-tree) has the options.

**Test.** `no_file_of_a_restored_import_disappears_or_reverts`, and the tests in `metadata_restore/imports.rs`.

**Cost.** Two new requests. A pass needs a leader of this release. The leader reads a tree once more before it removes that.
