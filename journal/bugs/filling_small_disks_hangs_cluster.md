# Large writes that fill small disks hang the cluster (open)

**Found by.** An independent tester (a model).

**Symptom.** Eight writers with records of 16 MiB filled two servers with disks of 320 MiB. Both targets stayed `TARGET_STALLED`. Writers, `unlink`
and later writes hung until the servers restarted. With records of 256 KiB, each writer got `ENOSPC`.

**Cause,** as read from the source. The reserve is 10 MiB there (`engine/src/disk/space/account.rs`), but writes are admitted while one byte is
available, and up to 64 MiB are in flight to a target. They wait in `retry_while_full`, and deletions wait behind them.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `filling_small_disks_hangs_cluster`.
