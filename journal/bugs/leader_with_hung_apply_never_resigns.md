# A leader whose state machine hung never resigned

**Found by.** An independent tester (a model).

**Symptom.** One command blocked in a read of the leader's disk, and all changes hung.

**Cause.** The leader judged its disk only by its flushed log, and a blocked command stops further entries.

**Fix.** Each read of the checkpoint, and each wait of a command for a checkpoint, is counted. The leader resigns once one has lasted 2 s, if the other replicas form a quorum. Comparing the applied index with the commit index would miss hung queries, and would cause elections for commands that are slow on every replica.

**Test.** `a_leader_resigns_when_a_command_or_a_query_hangs_in_a_read` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** Two atomic operations for each row that is read from the checkpoint.
