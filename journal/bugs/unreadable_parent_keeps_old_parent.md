# `..` keeps the old parent after a move into a directory that the user cannot list

**Found by.** An independent tester (a model).

**How it showed.** Another mount moved a process's working directory into a directory with the mode 0733. `../result` was created in the old parent.

**Cause.** The mount listed the new parent as the caller to find the directory's name, and got `EACCES`.

**Fix.** The new request `ListAncestors` returns the names above a directory that the user can search, as `getcwd` does. The mount resolves that path as root, and answers
those of its own lookups from the path that a squashed root may not make. So the entry also moves below a parent without search permission.

**Test.** `moved_directories::parent_follows_a_rename_into_a_directory_without_permissions`, which failed without the fix. The simulator does not send the request, which changes nothing.

**Cost.** One more request in format 4, which replaces the listing. A client credential can learn the path of any directory that one of its users can search.
