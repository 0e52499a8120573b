# A soft mount waited for minutes behind dirty pages

**Found by** an independent tester (a model).

**Symptom.** In an outage, `fsync` and `close` of 2,048 separate dirty pages took 163 s instead of 5 s.

**Cause.** A file runs 64 write-backs at a time, and each started its timeout only when it left the queue.

**Fix.** Once one has timed out, those that had been queued for 5 s by then fail with it.

**Test.** `write_backs::queued_write_backs_of_a_soft_mount_share_a_timeout`.

**Cost.** That includes queued pages of the same file on servers that are reachable. The sync fails in either case.
