# A punch in an empty file keeps a later set-ID bit

**Found by.** The project.

**How it showed.** The mode 4755, set after the `open`, survived an ordinary user's punch. No byte changed.

**Cause.** The mount learns of a new privilege from the next layout for writing, and a punch past the end needs none.

**Failed attempt.** The mount asked the metadata service for the privileges before such a punch. That cleared the bit, but
[blocked the file's writes in an outage](punch_past_end_waits_in_metadata_outage.md), which is worse, so it was removed.

**Fix.** After `fallocate`, the mount asks only if its layout is sealed or read-only. Every write would then wait for the metadata service too, so the request blocks none.
With a layout for writing, a new privilege starts a generation, which the punch's size query finds.

**Test.** `permissions::punch_past_the_end_clears_a_later_set_user_id_bit`, which failed without the fix. `punch_past_the_end_needs_no_metadata_replica` covers the outage.

**Cost.** One metadata request for a punch past the end of a file that is not being written. In an outage it waits, like that file's first write.
