# A replica that was rolled back into a fill counted as complete

**Found by** an independent tester (a model), in the fix for [rolled-back disks](../rolled-back-disks.md). Release 0.5.0 answered `EIO`.

**Symptom.** A restore from the tier ended while one stripe's servers were down. Both disks of the other stripe then returned with 4 of 16 MiB. `status` reported `ok`, and reads hung.

**Cause.** `KeepTotals` ended the seal without the objects' answers, so the confirmed generation was still that of the fill. `find_sufficient_generation` took it for the generation of a seal.
A metadata restore seals a file with a lost object in the same way.

**Fix.** For a sealed file or a lost object, a rolled-back replica must also have the generation of the last barrier. A seal that the objects have answered has confirmed that generation already.

**Test.** `archive::lost_objects::replicas_that_are_rolled_back_into_a_finished_fill_are_reported_as_damaged`.

**Cost.** After a seal without answers, a rolled-back replica that lacks only that seal no longer counts.
