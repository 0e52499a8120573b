# `tier extract` returned another file

**Found by.** An independent tester (a model).

**How it showed.** After a rotation of checkpoints and a second `archive`, a path gave the content of the file that had it
earlier.

**Cause.** For a clean copy, `archive` discarded the new description.

**Fix.** It updates the path and the archive time in the manifest. `extract` orders files with one path by that time.

**Test.** `each_path_gets_the_file_that_had_it_at_the_last_archive`.

**Cost.** A repeated `archive` writes each manifest again.
