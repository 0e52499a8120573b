# A test of `ok-to-stop` assumed that every shard has many fragments

**Found by.** An independent tester (a model).

**Symptom.** `both_locations_of_a_moving_shard_are_needed_until_its_abort_has_ended` failed in 2 of 24 runs.

**Cause.** The test was wrong. Writers choose three of four shards by load. In both failing runs the first shard had one live fragment
(`stored_bytes` 524,280), which no bandwidth limit delays. Its sync had ended, so its source was no longer needed, and the approval was
right.

**Fix.** The test takes the source that stores most, and requires a refusal with each of the three other destinations instead of one. Its
workload is unchanged.

**Test.** That test.

**Cost.** None.
