# Idle holders of a growing log overload its primary

**Found by.** An independent tester (a model).

**Symptom.** 400 mounts had one log open without a call, which cost its primary 0.13 to 0.16 cores. With 0.03 cores for each server, the primary and
its successors were declared down about 20 times in 30 s. An append took 22 to 25 s, against 0.5 s once those mounts had closed the log.

**Cause,** as read from the source. Every holder of an unsealed file polls the file's one coordinator four times a second
(`storage/src/page_leases/coordinator.rs`). Once that server is late, waiting polls report it, and all holders move to its successor with new
handshakes.

**Fix.** [One channel for each mount, and watches](../idle-leases.md), which has the costs. The holders spread over the servers, the busiest of which used 0.02 cores. An append took 0.3 s.

**Tests.** `idle_traffic_does_not_grow_with_files_or_objects` and `a_holder_keeps_its_coordinator_and_its_pages_when_another_server_stops`.
