# At a full quota, each dirty page of a leased file waits 4 s

**Found by.** An independent tester (a model).

**How it showed.** While an open, unlinked file filled the quota, an unlock after stores to 12 pages took 49 s with an `F_SETLEASE` lease, and 4 s without. 0.3.0 has it too.

**Cause (from the source).** The lease [makes the mount's own open fail](own_open_breaks_file_lease.md), so an invalidation writes the pages back.
The kernel then sends each page after the previous reply, so they [share no timeout](msync_at_full_quota_stalls.md).

**Fix.** The leader [confirms that the unlinked file stays open](../pending-frees.md), and then refuses at once. With three pages the unlock took 2.3 s
instead of 12.2 s. Each further page costs that confirmation, a little over 0.1 s.

**Test.** `consecutive_refusals_beside_an_open_orphan_share_one_wait`.
