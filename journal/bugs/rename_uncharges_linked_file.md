# A rename removed a linked file from its quota tree

**Found by.** An independent tester (a model).

**Symptom.** A file in a quota tree had an older hard link outside. `mv tree/a tree/b` dropped the tree's usage from 9 MiB to 0.

**Cause.** A file's first link decides its charge. When that link was removed, the one with the lowest key replaced it, wherever it was.

**Fix.** After an unlink or rename, a link in the same trees becomes the first one, or else one in any tree. Commands of earlier versions keep their effect.

**Test.** `a_file_with_an_older_link_outside_its_tree_stays_charged` in `crates/metadata/src/quota/tests.rs`.

**Cost.** With quotas, each unlink and rename reads its entries once more. An unlink of such a file can read all of its links.
