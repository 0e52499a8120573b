# A large write waited for groups in a metadata outage

**Found by.** An independent tester (a model).

**Symptom.** Without a metadata majority, the first large write past 64 MiB waited, although its object existed.

**Cause.** A layout did not count as writable once a write was due to get the file further groups.

**Fix.** If only groups are missing and the leader has answered nothing for 2 s, writes continue with the groups that exist, or inline. They ask again once the leader answers.

**Test.** `a_write_to_an_existing_object_does_not_wait_for_groups_in_a_metadata_outage` in `crates/system-tests/tests/system/coded/placement.rs`.

**Cost.** A file without any group stores whole copies of what is written during the outage, until a repack.
