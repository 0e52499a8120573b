# A release let removed servers serve old bytes

**Found by.** An independent tester (a model).

**How it showed.** Both servers of an archived file and one mount were cut off from the metadata replicas. After `server remove
--force`, a release and a write, that mount read the old bytes.

**Cause.** The release drops lost objects without a freeze, and the two removed members still confirmed each other's reads.

**Fix.** The release first asks the primary of each lost object, and is refused if that still serves it.

**Test.** `a_release_is_refused_while_removed_servers_still_serve_the_file`.

**Cost.** Such a release takes up to 1 s longer.

**Not fixed.** Servers that the leader cannot reach either. For them and their mount the partition looks like an outage of the metadata
service, in which reads must continue without a time limit. Only stopping them ends those reads.
