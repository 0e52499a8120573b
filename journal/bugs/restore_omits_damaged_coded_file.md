# A metadata restore reported a damaged coded file as rebuilt

**Found by.** An independent tester (a model).

**Symptom.** Two disks with shards of a 2+1 file were replaced by empty ones. A backup and a restore followed, which listed nothing and exited with 0.

**Cause.** The empty destination of a rebuild counted as a present shard.

**Fix.** A file whose shards hold fewer bytes than its replicas reference is `damaged`.

**Test.** `the_empty_destinations_of_lost_shards_hide_no_damage`.

**Second fix.** The totals missed a loss if garbage, or the parity of intact codewords or groups, made up for it. The restore now
[looks up each reference](../restore-decisions.md) instead. The tests are `garbage_in_the_remaining_shards_hides_no_damage` and the simulator's `--restore`,
which fails without the lookup.
The original script passed once with the first fix, and then failed three of three runs of a reviewer (a model), probably because the rebuild
had completed the decodable codewords.
