# The Raft log filled all metadata disks

**Found by.** An independent tester (a model).

**Symptom.** Overwrites of 64 KiB extended attributes filled three disks of 1 GiB in 17 s. Restarts did not help.

**Cause.** The log was compacted only by its number of entries, each of which can hold 1 MiB.

**Fix.** The log is also compacted after 64 MiB, and keeps 64 MiB for lagging replicas. That applies at a start too. Two other things could hold it without a bound: an append request to a follower with a hung disk is now abandoned once the log has grown by 64 MiB, and a snapshot transfer delays compaction only until the log exceeds the bytes sent by 256 MiB.

**Test.** `the_log_is_bounded_in_bytes_although_a_follower_hangs` in `crates/consensus/tests/raft/leadership.rs`.

**Cost.** A replica that misses 64 to 128 MiB of commands needs a snapshot.
