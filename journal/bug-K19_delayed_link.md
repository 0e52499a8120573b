# A link with a round trip above 1 s carries no call

**Not fixed.**

**Found by.** Known from the design for delays above 2.3 s. An independent tester (a model) showed it at 600 ms each way.

**How it showed.** A write through the link did not finish in 60 s.

**Cause.** From the source: the transport abandons a connection attempt after `SILENCE_TIMEOUT`, which is 1 s, so such a link counts as
cut. At a round trip near 4 s, the deadline of a write would also expire before it arrives.

**Why it remains.** Both timeouts are what bounds a failover to 5 s. A fix needs timeouts and lease durations that follow each link's round
trip. The documented limit is corrected.
