# A second restore turned lost stripes into zeros

**Found by.** An independent tester (a model).

**How it showed.** A `damaged` file was `rebuilt` by a restore from a later backup, and its lost stripe read as zeros.

**Cause.** The placeholder replica was marked as new, which says that the object may never have been created.

**Fix.** It is no longer new. A file whose record references an earlier restore's placeholder target is treated as if lost disks
could hide its objects, which also covers the backups of earlier versions.

**Test.** `a_later_backup_keeps_lost_data_unreadable_and_refuses_the_servers_that_have_it`.

**Cost.** None.
