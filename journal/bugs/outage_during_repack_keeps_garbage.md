# An outage during a repack keeps the file's garbage (open)

**Found by.** An independent tester (a model).

**Symptom.** Three of seven servers were down for 8 s during an automatic repack, which was then listed as `finished`. 100 MiB of data kept 235 to 280
MiB instead of 150 MiB, until `migrate --repack`.

**Cause,** as read from the source. `read_codewords` (`storage/src/recode/mod.rs`) skips a range with an unreachable shard, and `run_recode` reports
only the skipped ranges of retired groups. `begin_recode` has already set `is_packed`, which excludes the file from later scans.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `outage_during_repack_keeps_garbage`.
