# A restore deletes the doubtful files of a prepared import

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With two lost servers, a restore deleted each `outdated` file of an import that was prepared in the backup, and did not list it. The next pass gave
its name the source's bytes.

**Cause.** The restore took a file without a path for an unlinked one, but no file of a prepared tree has a path.

**Fix.** Such a file is listed with the path that it had after the publication, and moves to `lost+found` if anything of it was found. The next pass lists its
name, and does not create it again.

**Test.** `no_file_of_a_restored_import_disappears_or_reverts`.
