# `..` was the old parent after a rename on another mount

**Found by.** An independent tester (a model).

**How it showed.** `../name` opened the file in the previous parent of the working directory.

**Cause.** The kernel resolves `..` from its entries.

**Fix.** The kernel first requests the directory's attributes. If its change time is new, the mount looks `..` up. If that differs, it finds the new name by listing the parent, and [moves the entry](rename_of_moved_directory_gives_estale.md) before it replies. It gives up after 1 s, or if the caller may not list the parent. `getcwd` sends no request, so it follows only afterwards.

**Test.** `moved_directories::parent_of_the_working_directory_follows_a_rename_on_another_mount`.

**Cost.** One more lookup for the first relative path after each change of the working directory.
