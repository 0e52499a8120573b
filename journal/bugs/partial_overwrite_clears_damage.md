# `status` reports a file with lost bytes as healthy

**Found by** an independent tester (a model). 0.5.0 has it.

**Symptom.** Two servers of a 4+1 group were removed. A program overwrote the first half of the damaged file, and kept it open. `status` then showed `health: ok`, although 74 MiB gave `EIO`.

**Cause.** An object recorded 16 lost ranges, and dropped the others. Once those 16 were overwritten, nothing found the rest before the next sweep. A probe also read only the first 64 MiB of a range, and then cleared all of it.

**Fix.** A full list widens its highest range. A probe reads a range up to its first lost part, and the controller shortens the range to begin there.

**Cost.** The probes read a widened range once, including its intact bytes.

**Test.** `a_file_is_damaged_until_the_last_of_many_lost_ranges_is_overwritten`.
