# One lost S3 reply stalls a read for 60 s

**Found by.** An independent tester (a model).

**Symptom.** The service never answered one GET, while another restore ran. The read of that released file took 60.1 s, or 12.0 s on an otherwise idle
tier.

**Cause.** `FIRST_REPETITION_AGE` is 60 s (`storage/src/backing/archived.rs`). A hedged request needs another route, and
there is none while the tier's marker is readable.

**Fix.** The S3 client [repeats a silent request](../tier-repetitions.md) after 2 s. The read took 2.1 s.

**Test.** `a_request_whose_reply_is_lost_or_stops_is_repeated`, and those of `archive/src/tier/repetition.rs`.
