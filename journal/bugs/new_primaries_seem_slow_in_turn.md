# Each new primary of a busy object seems slow, and is replaced

**Found by** the main job on 400 servers with one core each, during a drain.

**Symptom.** One object of the checkpoint changed its primary every 1.2 s for 14 s. All 512 writers gathered at it, and one write took 15.7 s.

**Cause,** from the logs. Each new primary got the handshakes of all writers, and served few bytes meanwhile. The rule for slow targets avoided it before they had connected.
The rule is as old as 0.5.0, but it showed only in the one run without the fix, whose build had staged writes. Three runs of 0.5.0 did not show it.

**Fix.** A primary whose server becomes slow within 5 s of such a move stays for 30 s. In the four runs after that, the slowest write took 5.0 s with staged writes, and 2.8 s without.

**Cost.** If the successor is really slow, which is a second fault, the object stays on it for 30 s.

**Test.** `a_primary_that_the_handshakes_of_its_new_clients_slow_down_stays`.
