# Each new leader restarts the delay of a rebuild

**Found by.** An independent tester (a model).

**Symptom.** With a leader restart 200 s after a server's death, nothing was rebuilt after 345 s.

**Cause.** The start of an outage was only in the leader's memory.

**Fix.** The leader records the length of each outage in the replicated state, and its successor continues the count unless it hears of a
healthy disk. No wall time is used.

**Test.** `leader_changes_do_not_restart_the_delay_of_a_rebuild`, which failed without the fix.

**Cost.** One log entry every 3 s during the first 5 minutes of an outage. A leader change still adds the time of the election and of the
detection, about 5 s. The outage of a merely slow disk starts again.
