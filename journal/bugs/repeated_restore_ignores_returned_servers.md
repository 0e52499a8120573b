# A repeated restore ignored the servers that had returned

**Found by.** An independent tester (a model).

**How it showed.** The second restore exited with 0 and called their files `deleted`.

**Cause.** It took the newest backup, which the restored cluster had written and in which those servers were removed.

**Fix.** A disk with replicas that is older than the backup but unknown to it makes the restore fail, with the name of the backup
to use. The tier keeps that backup.

**Test.** `a_later_backup_keeps_lost_data_unreadable_and_refuses_the_servers_that_have_it`.

**Cost.** One more backup in the tier for each restore.
