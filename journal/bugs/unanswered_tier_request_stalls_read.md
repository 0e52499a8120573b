# One lost S3 reply stalls a read for 60 s (open)

**Found by.** An independent tester (a model).

**Symptom.** The service never answered one GET, while another restore ran. The read of that released file took 60.1 s, or 12.0 s on an otherwise idle
tier.

**Cause,** as read from the source. `FIRST_REPETITION_AGE` is 60 s (`storage/src/backing/archived.rs`). A hedged request needs another route, and
there is none while the tier's marker is readable.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `unanswered_tier_request_stalls_read`.
