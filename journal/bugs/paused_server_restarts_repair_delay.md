# A server that was paused again and again was never rebuilt

**Found by.** An independent tester (a model).

**Symptom.** A server was paused for 28 s of every 30 s, and nothing was rebuilt.

**Cause.** The length of an outage outlasted a registration, but not a return without one.

**Fix.** It outlasts every return, until the server has sent regular heartbeats for 30 s.

**Test.** Seen failing without the fix: `short_returns_without_a_restart_do_not_restart_the_delay_of_a_rebuild`.

**Cost.** A server that is cut off again within 30 s of its return gets only the rest of the delay.
