# An outage of the source evicts imported trash

**Found by.** An independent tester (a model).

**Symptom.** Removed files of an import left the trash when their source returned and a server restarted.

**Cause.** The final probe of a fill counts a timeout as damage, and damage evicted the file once it was no import any more.

**Fix.** That of [absent disks](absent_disks_delete_trash.md). A later probe clears the damage.

**Test.** `disks_that_are_absent_for_a_while_evict_nothing` covers the eviction for damage.

**Cost.** None.
