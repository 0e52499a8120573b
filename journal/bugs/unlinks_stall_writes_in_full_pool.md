# Unlinks made queued writes in a full pool wait 4 s each

**Found by.** An independent tester (a model).

**Symptom.** While a file of one byte was unlinked every 2 s, appends and an `msync` took up to 20 s to get `ENOSPC`.

**Cause.** A regression of [the wait for an unlinked file's space](write_after_unlink_gets_enospc.md). Each unlink extended the interval in which
writes wait, so serialized requests each used their whole timeout.

**Fix.** The interval lasts 3 s and is not extended. The next one begins at least 3 s after its end, so that queued writes are refused in between.

**Rejected.** Counting only the unlinks that free enough. The leader does not know the size of an unsealed file.

**Test.** `unlinks_of_files_that_stay_open_delay_enospc_only_until_its_timeout` in `crates/system-tests/tests/system/space/unlinks.rs`.

**Cost.** A write after an unlink in that interval or pause can get `ENOSPC` too early, as in 0.3.0.
