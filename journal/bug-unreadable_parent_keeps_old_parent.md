# `..` keeps the old parent after a move into a directory that the user cannot list (open)

**Found by.** An independent tester (a model).

**How it showed.** Another mount moved a process's working directory into a directory with the mode 0733. `../result` was created in the old parent.

**Cause.** `find_name` lists the new parent as the caller, and gets `EACCES`.

**Fix.** Not attempted, for lack of time. Root may be squashed, so the metadata service would have to report a directory's name.

**Test.** The expected-failure test `unreadable_parent_keeps_old_parent`.
