# Idle holders of a growing log overload its primary (open)

**Found by.** An independent tester (a model).

**Symptom.** 400 mounts had one log open without a call, which cost its primary 0.13 to 0.16 cores. With 0.03 cores for each server, the primary and
its successors were declared down about 20 times in 30 s. An append took 22 to 25 s, against 0.5 s once those mounts had closed the log.

**Cause,** as read from the source. Every holder of an unsealed file polls the file's one coordinator four times a second
(`storage/src/page_leases/coordinator.rs`). Once that server is late, waiting polls report it, and all holders move to its successor with new
handshakes.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `idle_holders_of_log_overload_primary`.
