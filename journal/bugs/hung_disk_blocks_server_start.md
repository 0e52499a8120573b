# One hung disk kept a storage server from starting

**Found by.** An independent tester (a model).

**How it showed.** The server never registered, so its healthy disks stayed offline, and its log named no disk.

**Cause.** The start waited for every disk without a timeout.

**Fix.** After 20 s the server registers with the targets that are open, and says that others are pending. Those count as down, not as
lost. When they have answered, the process replaces itself by a new one, with twice the timeout, so a disk that is always slow causes
few restarts. One that answers with an error causes none.

**Test.** `server_starts_without_a_hung_target_and_adds_it_once_it_answers` and `a_disk_that_is_still_being_opened_is_not_lost`.

**Cost.** The restart is a failover of the server's other disks.

**Tried and reverted.** A probe omitted each target that had not answered after 20 s. But an omitted target counted as lost and was
never opened again, so two disks that answered after 23 s gave `EIO` until a manual restart. The probe also passed a disk that blocked
only writes.

**Limit.** Linux ends no process while one of its threads waits for a disk. So a late target is added only once no disk of its server
hangs, and such a server cannot be restarted, as with a disk that hangs later.
