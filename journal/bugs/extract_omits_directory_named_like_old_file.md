# `tier extract` omitted a directory named like an old file

**Found by.** An independent tester (a model).

**How it showed.** Its files failed with "Not a directory".

**Cause.** Only equal paths counted as conflicts.

**Fix.** Names are assigned for each directory entry, the last archived first. A substitute name is shortened to fit, and never
takes another file's name.

**Test.** `a_directory_gets_the_path_of_a_file_that_was_archived_earlier`,
`colliding_files_and_directories_get_unused_names_of_a_valid_length`.

**Cost.** None.
