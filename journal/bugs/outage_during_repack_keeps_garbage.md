# An outage during a repack keeps the file's garbage

**Found by.** An independent tester (a model).

**Symptom.** Three of seven servers were down for 8 s during an automatic repack, which was then listed as `finished`. 100 MiB of data kept 235 to 280
MiB instead of 150 MiB, until `migrate --repack`.

**Cause.** `read_codewords` (`storage/src/recode/mod.rs`) skips a range with an unreachable shard, and `run_recode` reports
only the skipped ranges of retired groups. `begin_recode` has already set `is_packed`, which excludes the file from later scans.

**Fix.** The primary reports the ranges that it cannot read or store now, and the leader repeats them for 60 s. The recode then ends without `is_packed`,
so a later sweep or scan starts another. That last step needs the finalization.

**Test.** In `crates/system-tests/tests/system/space/coded/recode.rs`: `a_repack_frees_its_garbage_after_an_outage_of_the_shards`.

**Cost.** `migrate` of the file waits up to 60 s longer for each pass in such an outage.
