# Slow flash was not bypassed in front of a fast disk

**Found by** an independent tester (a model).

**Symptom.** With 200 ms for each flush of the flash, and under 4 ms for the disk, the median write took 0.40 s for as long as the server ran.

**Cause.** The costs of a fast disk are all zero, which the comparison took for a rate of zero.

**Fix.** A disk that the calibration has found fast is faster than any flush of the flash that takes over 4 ms. The median is now 0.003 s. An uncalibrated disk has zero costs too, but may be
a hard disk, so it keeps its flash.

**Test.** `a_slow_flash_device_is_bypassed_in_front_of_a_disk_with_short_flushes`.

**Cost.** In front of a fast disk, a busy machine makes the target bypass intact flash now and then.
