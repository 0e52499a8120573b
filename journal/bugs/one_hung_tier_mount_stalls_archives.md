# One hung mount of the tier stalled all archive jobs

**Found by.** An independent tester (a model).

**How it showed.** `archive` and `release` did not end while the tier hung on one of five servers, and their copy slots delayed
migrations.

**Cause.** Each call went to a random server, and waited for 600 s.

**Fix.** After 2 s without an answer, that server and another read the marker. If only the other one does, the call is repeated
elsewhere, and the server is avoided for a minute. A tier that is slow for all thus causes no repetition.

**Test.** `uploads_and_verifications_pass_a_server_whose_tier_hangs`.

**Cost.** Some calls take 5 s longer, once a minute.
