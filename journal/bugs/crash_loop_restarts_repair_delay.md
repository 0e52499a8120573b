# A server in a crash loop was never rebuilt

**Found by.** A model, in the source.

**How it showed.** In an in-memory cluster with a delay of 20 s, a server was down for 8 s and up for 1 s, five times. Nothing was rebuilt.

**Cause.** Each registration replaced the leader's state of the server's targets, including the length of their outage.

**Fix.** That length outlasts a registration or a leader change, until the server has sent regular heartbeats for 30 s.

**Test.** `a_crash_loop_does_not_restart_the_delay_of_a_rebuild`, which failed without the fix.

**Cost.** A server that fails again within 30 s of its return gets only the rest of the delay.
