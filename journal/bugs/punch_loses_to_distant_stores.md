# A writer gives up on a holder that is writing back

**Found by** an independent tester (a model).

**Symptom.** Without a fault, 5,633 of 12,000 older stores replaced another mount's punch.

**Cause.** Their write-back took over 1 s, after which the writer commits. The [comparison of late write-backs](K14_late_store_replaces_synced_write.md) does not notice a punch of a hole.

**Attempts.** With bulk write-backs that reach distant pages, 1,168 still did. The writer could wait for as long as the holder polls its coordinator. But if that holder's write-backs
are stuck, the waits before and after the commit would add up to 7 s, above the limit of 5 s. That change was not run.

**Fix.** A late write-back now asks the primary for the writes and punches since its pages were filled; that note has the limits. The run with 12,000 stores was not repeated.
