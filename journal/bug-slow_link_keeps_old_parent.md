# `..` was the old parent on a mount with 200 ms of delay

**Found by.** An independent tester (a model).

**Symptom.** After another mount's rename, `mkdir ../result` succeeded in the old parent. 0.3.0 has the bug too.

**Cause.** The search for the new path takes three round trips, and `check_parent` gave it up after 1 s.

**Fix.** The search has no timeout, because it waits for no lock of the kernel.

**Test.** Only the tester's script, which is not in the suite. The mount's tests cannot delay a link.

**Cost.** That search waits in a metadata outage, like the request for the attributes that precedes it.
