# A punch past the end of a file waited for the metadata majority

**Found by.** An independent tester (a model), in a review of an [attempted fix](punch_past_end_keeps_privileges.md).

**How it showed.** The punch waited until the majority returned. It held the inode lock, so that mount's overwrites of the file waited too.

**Cause.** The mount requested the file's privileges before every such punch.

**Fix.** That attempt is reverted.

**Test.** `permissions::punch_past_the_end_needs_no_metadata_replica`.

**Cost.** None. The earlier bug has another fix.
