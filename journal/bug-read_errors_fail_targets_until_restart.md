# Transient read errors fail a target whose index is not cached

**Not fixed.**

**Found by.** A reviewer (a model).

**How it showed.** After 3 s of read errors on the disks of both copies, reads hung until the servers restarted. No data was lost.

**Cause.** Only reads of segments probe the disk. An error in a read of the index is final for redb, and so for the target.

**Tried.** Repeating the index's reads below redb while the disk also failed the probe. The reproducer's targets still failed; the reason was
not traced.
