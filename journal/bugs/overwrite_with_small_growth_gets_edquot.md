# A write that mostly overwrites got a false EDQUOT

**Found by.** An independent tester (a model).

**Symptom.** A write that overwrote 768 KiB and added one byte got `EDQUOT` with 512 KiB free.

**Cause.** After a refusal, the client only tested whether every byte of the write existed.

**Fix.** The client counts the bytes that lie in holes or past the end of the file, and asks again for those.

**Test.** `a_write_near_the_limit_is_charged_only_for_its_new_bytes` in `crates/stripefs/tests/mount/quota.rs`, which fails without the fix.

**Cost.** A refused write takes a second request and measurement, and one `MapObject` for each of its stripe units.
