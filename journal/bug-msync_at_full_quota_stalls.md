# `msync` at a full quota waited 4 s for every 64 ranges

**Found by.** An independent tester (a model).

**Symptom.** While an open, unlinked file filled the quota, `msync` of 256 dirty pages took 16 s to fail, and of 1,024 pages 65 s.

**Cause.** Each write of the write-back waited anew for that file's close.

**Fix.** After a timeout, a client's writes to that file do not wait for the next 4 s.

**Test.** `refused_writes_share_one_wait_for_a_close` in `crates/stripefs/tests/mount/quota.rs`.

**Cost.** In those 4 s, a file that was just closed can still cause `EDQUOT`.
