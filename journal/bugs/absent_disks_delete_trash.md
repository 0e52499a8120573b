# Absent disks delete the trash

**Found by.** An independent tester (a model).

**Symptom.** Two servers started once without a disk. Each removed file with both copies on those disks left the trash for good.

**Cause.** The trash evicted each damaged file, so that its removal cleared the alert. Damage can end. The absent capacity could also lower the limit of the trash.

**Fix.** Damage is no reason for an eviction. `status` and `wait` omit the damaged files of the trash instead. The limit counts a disk that is absent for under a day.

**Test.** `disks_that_are_absent_for_a_while_evict_nothing`, and the simulator's defect `evict-damaged-file`.

**Cost.** A damaged file of the trash can block a drain until `trash empty`, which `status` then names. `fsck` still reports it.
