# Racing truncates wait for a page lease (open)

**Found by** a developer (a model), with an independent tester's random load on overloaded CPUs.

**Symptom.** Two mounts truncated and wrote one small file hundreds of times a second, while processes faulted its pages. No node failed. In 3 of 19 episodes of 4 s, and in 6 of 13 with killed callers, a call took over 3 s.
The slowest took 5.4 s, and 6.4 s on a later build. The log of slow calls shows truncates that waited 3.3 to 3.5 s for a lease.

**Cause.** Not traced. The duration suggests that each truncate waits for the other mount's recall until a lease ends.

**Fix.** None was tried.

**Test.** None.
