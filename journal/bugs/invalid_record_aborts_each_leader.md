# An invalid stored file record aborted each leader in turn

**Found by.** A review of the source by a model. No command is known that stores such a record.

**Cause.** Planning takes for granted that each object has a primary and that each target exists, and the release build aborts on a panic.

**Fix.** The controller checks both when it loads a record (`controller/src/stored_records.rs`). The file's requests and `fsck` fail with the reason,
scans skip the file, the leader logs it, and it can be deleted. `status` has the reason only within `DATA_DEGRADED`.

**Test.** `an_invalid_record_is_reported_fails_only_its_file_and_can_be_deleted`. It also found that the deletion made a counter wrap.

**What remains.** A row that does not decode still stops every replica in apply. Skipping it would let one with a bad disk diverge from the others.
