# The automatic repack of a long outage made closed files damaged

**Found by** an independent tester (a model), in the fix for [rolled-back disks](../rolled-back-disks.md).

**Symptom.** Two of six servers stayed down for over 5 minutes, and returned rolled back. Reads of 2 of 20 long-closed files failed with `EIO`.

**Cause.** The leader began a repack for fewer failure domains although an object had no reachable copy. A recode counts as a writer, so the seal ended before the disks registered.

**Fix.** The leader queues that repack only while each object that is not lost has a reachable copy. Without one, the repack could not proceed anyway.

**Test.** `failures::rollbacks::a_closed_coded_file_survives_the_rollback_of_two_disks_after_a_long_outage`.

**Cost.** None known. A repack that a user requests, or that was queued before the outage, [still ends the seal](request_during_outage_destroys_closed_file.md).
