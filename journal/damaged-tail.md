# A damaged tail entry on a new member

**Conclusion.** An activation gives a member a placeholder for an entry whose data no reachable tail has intact. The member commits
the entry's effect on the attributes, but does not cover its version.

**Problem.** Simulator seeds 22960 and 75744 at a995c8c failed a read with `DataLost` after one corruption. In both, the backup's copy
of an acknowledged write was corrupted while it was still in its tail, and the primary was down. The failover sent that entry to the
replacement as corrupt data, which it committed and covered. So one corruption became two copies that counted:

- In 75744 the repair found the version corrupt on both members, and the controller recorded the range as lost while the standby had it.
- In 22960 the replacement became complete, and the controller deleted the standby, which had the only intact copy. That was data loss.

| Option | Why not |
|---|---|
| Keep standbys while a member's target reports damage | That list is in memory, and reaches the controller later than the completion. |
| No replica covers a damaged entry | The backup would be incomplete too, and the whole object unreadable in place of one range. The engine also cannot know at recovery that a blob is corrupt. |
| Wait for the old primary | A corrupt block would stop all writes to the object. |

With placeholders, the case is the same as a corrupt committed block on the only reachable copy, which catch-up already handled.
