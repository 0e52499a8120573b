# `rename` of a directory that another mount had moved gave `ESTALE`

**Found by.** An independent tester (a model).

**How it showed.** Every retry failed too.

**Cause.** The lookup of the new name must move the kernel's entry. `__d_unalias` (`fs/dcache.c`) only tries the rename mutex, which the caller holds.

**Fix.** The mount remembers each directory's parent. After a lookup under another parent, it looks that name up itself during the thread's next attribute request, which precedes the locks of the kernel's one retry. It opens the parent with `open_by_handle_at`, so it must run as root.

**Test.** `moved_directories::directory_is_renamed_from_the_name_that_another_mount_has_given_it`.

**Cost.** A table entry for each directory that the kernel caches. After a worker's replacement, each directory's first lookup is repeated.
