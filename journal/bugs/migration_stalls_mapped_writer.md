# A migration stalled a mapped writer

**Found by** an independent tester (a model).

**Symptom.** One pass over a 96 MiB mapping took 13 to 22 s instead of 0.02 s.

**Cause.** A new epoch recalled all pages, with one replicated write for each. The lease then expired, and each further request started another
invalidation.

**Fix.** A new epoch recalls nothing if the object's write IDs show no other writer, and invalidations use [bulk
write-backs](unmount_loses_deferred_pages.md).

**Test.** `page_leases::a_new_epoch_recalls_no_page_that_nobody_has_changed`.

**Cost.** Two more numbers in each subscription.
