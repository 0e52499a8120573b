# A corrected clock hid a later `chmod` from the manifest

**Found by.** An independent tester (a model).

**How it showed.** After a `chmod` with the leader's clock two minutes ahead, `tier extract` ignored the next one.

**Cause.** Updates were ordered by the inode's change time, and paths by the time of their `archive`.

**Fix.** Both are ordered by the cluster's last epoch and a replicated count of the changes.

**Test.** `a_later_update_wins_although_the_clock_has_gone_back`.

**Cost.** One more log entry for a repeated `archive`.
