# A leftover shard hides a released file's copy

**Found by.** An independent tester (a model).

**Symptom.** A coded file is released while a server is down that has a replica, and a shard as large as the coded data. A metadata restore has that server, but lacks the other replica's.
The file is listed as damaged and gives `EIO`.

**Cause.** The shard's bytes cover the referenced ones. An unreleased [fix](restore_reports_intact_coded_file_damaged.md) also hid
the damage, so a group with data and under two shards now counts as damaged.

**Fix.** The restore [looks up each reference](../restore-decisions.md) in the shards' indexes, and a current copy replaces objects that lack a codeword.

**Test.** `a_copy_replaces_a_leftover_replica_beside_a_large_shard`, which was expected to fail until then.
