# After two outages in a row, the kernel got an old size

**Found by** an independent tester (a model), also as `flapping_link_loses_synced_stores`.

**Symptom.** A mount with a flapping link mapped the end of a file that another mount extended. Its processes got `SIGBUS` inside the file, and up to 1% of their stores were lost despite `fsync`.

**Cause.** After the first outage, a refresh lowered the inflated size and then waited in the kernel for a read of the last page. The second outage stopped that read. A waiting refresh will
truncate the pages after its size, so afterwards the mount could release the read only by applying that old size again.

**Fix.** A refresh fetches the last page first. A read that blocks it for 50 ms is answered from that page, so the refresh ends before the lease does. Recalls of that page wait for the
refresh, and write-backs update it.

| Attempt | Result |
|---|---|
| Release the read with the new size | Not built: the waiting refresh would then discard the stores after its own size. |
| Discard the fetched page at each recall | 4 of 4 runs failed, because a lost or renewed lease recalls the whole file. |
| Answer only reads that are fetching | 5 of 6 failed: a parked read queries the size, and so waits for the cluster too. |
| Discard the fetched page at each write-back | 3 of 6 failed: a program can store to the page and fault again before the refresh gets its lock. |
| The fix | 6 of 6 passed, with 102 outages. |

**What remained.** A write of the same mount could discard that page; see [link_outage_in_size_refresh_gives_sigbus.md](link_outage_in_size_refresh_gives_sigbus.md).

**Test.** `blocked_pages::reads_that_block_a_refresh_end_in_a_second_outage`.

**Cost.** One more read for each refresh of a file with pages. Slow data delays such a refresh by 0.5 s, or for as long as a read of its last page waits.
