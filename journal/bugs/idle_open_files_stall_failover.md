# Thousands of idle open files stall a failover (open)

**Found by.** An independent tester (a model).

**How it showed.** 2,000 files with 58,000 objects were open for writing, on 7 servers that shared four CPUs with all other nodes. After one
server was killed, the longest call took 7.4 to 9.7 s in three runs. Version 0.3.0 took 34.6 s in one run.

**Cause** (from the source, not profiled). `announce_topology_change` wakes all reconcilers at once, and a file with a waiting call has no
priority. `start_size_query` then causes two calls per second for each waiting replacement of an unsealed file, until the repair begins.

**Fix.** Not fixed. There was no time for an attempt.

**Test.** None yet.
