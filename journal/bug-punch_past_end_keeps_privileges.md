# A punch in an empty file keeps a later set-ID bit (open)

**Found by.** The project.

**How it showed.** The mode 4755, set after the `open`, survived an ordinary user's punch. No byte changed.

**Cause.** The mount learns of a new privilege from the next layout for writing, and a punch past the end needs none.

**Failed attempt.** The mount asked the metadata service for the privileges before such a punch. That cleared the bit, but
[blocked the file's writes in an outage](bug-punch_past_end_waits_in_metadata_outage.md), which is worse, so it was removed.

**Test.** The expected-failure test `punch_past_end_keeps_privileges`.
