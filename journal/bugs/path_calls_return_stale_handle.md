# Calls by path failed while a directory was replaced

**Found by.** An independent tester (a model).

**Symptom.** `list_directory`, `get_attributes` and `open_file` returned `StaleHandle` for a path that always existed.

**Cause.** Only some calls repeated a step after `StaleHandle`, and only their last one.

**Fix.** Each call by path starts again at the root after that error. A removal also does if a file of another kind has replaced its entry.

**Test.** `calls_by_path_survive_the_replacement_of_a_directory` in `crates/system-tests/tests/system/paths.rs`.

**Cost.** None.
