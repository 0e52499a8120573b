# A repeated restore listed the tier's former location

**Found by** an independent tester (a model).

**Symptom.** The tier moved after the backup, and a first restore used `--lost-tier`. Its repetition exited with 0, with one file `unchanged` with old bytes and another `deleted`.

**Cause.** The first restore gave the cluster the backup's location under the disks' later revision. The servers then replaced their only record of the true location.

**Fix.** Such a restore configures `/(lost)`, which has no marker. Nothing is written there, and the repetition asks for `--tier`.

**Test.** `a_restore_without_a_moved_tier_does_not_make_its_repetition_list_the_former_location`.
