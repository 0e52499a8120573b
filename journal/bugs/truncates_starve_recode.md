# Frequent truncates starved the recode of a rebuild

**Found by** the project's own review, from the source.

**Symptom.** In virtual time, a 4+1 file on six servers was truncated every 30 ms, and each read of a fragment took 50 ms. After the loss of a server, it was
still degraded after 120 s. With seven servers, where a sync rebuilds the shard, it was not.

**Cause.** Each generation voids the codewords in flight, so the recode never committed one.

**Fix.** After eight voided calls in sequence, the recode of a repair or a drain holds the file's generation for 2.5 s, as a slow client does.

**Test.** `frequent_truncates_starve_no_rebuild`.

**Cost.** During such a recode, some truncates of that file wait for 2.5 s. An optional repack still gives way to them.
