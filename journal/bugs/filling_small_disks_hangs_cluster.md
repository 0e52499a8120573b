# Large writes that fill small disks hang the cluster

**Found by.** An independent tester (a model).

**Symptom.** Eight writers with records of 16 MiB filled two servers with disks of 320 MiB. Both targets stayed `TARGET_STALLED`. Writers, `unlink`
and later writes hung until the servers restarted. With records of 256 KiB, each writer got `ENOSPC`.

**Cause.** The reserve is 10 MiB there (`engine/src/disk/space/account.rs`), but writes are admitted while one byte is
available, and up to 64 MiB are in flight to a target. They wait in `retry_while_full`, and deletions wait behind them.

**Fix.** The reserve holds one write window: 96 MiB, or a quarter of a smaller file system. A primary checks the space again when a queued write gets its version.
Beyond that, writes [wait beside the log](../full-targets.md) instead of in it.

**Tests.** `a_small_file_system_stores_a_write_window_after_it_is_full`, and those of [the full backup](full_backup_stalls_target_until_restart.md).

**Cost.** A file system below 3 GiB offers less: 240 instead of 310 MiB of 320.
