# A disk that opened late lost a write that only it had

**Found by.** A reviewer (a model).

**How it showed.** After a power loss, one disk had ignored a flush, and that of the other copy took over 20 s to open. Fsynced writes
were lost without notice.

**Cause.** A regression of the [start without a hung disk](hung_disk_blocks_server_start.md). It let a rebooted disk continue alone
beside a pending one, as beside a lost one, so that open files would not wait.

**Fix.** A pending disk is awaited like a failed one.

**Test.** `a_disk_that_is_still_being_opened_is_not_lost`.

**Cost.** After a power loss, files that were open for writing wait for a hung disk until it is taken out of the configuration.
