# `DATA_DEGRADED` vanished while files had no reachable copy

**Found by** an independent tester (a model).

**Symptom.** Two servers were killed and drained. Within seconds `status` counted no degraded object, and dropped its advice to stop no other server, while 35 files were unavailable.

**Cause.** A small file moves without a copy phase: its destinations become its copies at once, and the activation fills them. The counts took them for complete while the activation waited for the sources.

**Fix.** The survey of an outage counts an object that is not activated and has an offline source.

**Test.** `status::an_object_stays_degraded_while_a_drain_waits_for_both_of_its_copies`.
