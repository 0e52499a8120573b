# Thousands of idle open files stall a failover

**Found by.** An independent tester (a model).

**How it showed.** 2,000 files with 58,000 objects were open for writing, on 7 servers that shared four CPUs with all other nodes. After one
server was killed, the longest call took 7.4 to 9.7 s in three runs. Version 0.3.0 took 34.6 s in one run.

**Cause.** One failure woke all reconcilers. Their steps and commands delayed Raft's heartbeats, so the leader lost its role, and the next one began again.
Each waiting replacement of an unsealed file also caused two calls per second.

**Fix.** [Idle files' failovers take slots](../background-admission.md#2000-idle-open-files), and their steps a queue. The size queries back off. The slowest call took 1.0 s.

**Test.** `idle_files_fail_over_a_few_at_a_time_and_then_need_few_calls`.
