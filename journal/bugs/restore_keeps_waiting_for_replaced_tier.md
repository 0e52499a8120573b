# Reads kept waiting for a tier that was replaced

**Found by.** An independent tester (a model).

**How it showed.** After `tier configure` with a working location, reads were blocked for another 300 s.

**Cause.** They joined a fetch from the old location, which nothing ended.

**Fix.** A new configuration ends every request to the old one. An unanswered read is also repeated at doubling intervals, which
covers a dead connection.

A first version repeated every request during an outage, and the test's S3 server ran out of file descriptors. Now each server
repeats one request every 8 s until the tier answers, and has at most 512 connections.

**Test.** `unanswered_requests_are_repeated_at_once_for_a_new_tier_and_else_after_a_while`.

**Cost.** A tier that takes over 8 s for each answer gets some requests twice.
