# One hung disk keeps a storage server from starting

**Not fixed.**

**Found by.** An independent tester (a model).

**How it showed.** The server never registered, so its healthy disks stayed offline, and its log named no disk.

**Cause.** The start waits for every disk without a timeout.

**Tried and reverted.** A probe omitted each target that had not answered after 20 s. But an omitted target counts as lost and is never
opened again. A reviewer (a model) showed that two disks that answered after 23 s then gave `EIO` until a manual restart. A fix needs a server
that can register a target as stalled and open it later.
