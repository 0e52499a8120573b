# `policy list` rounded the age

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `--age 10d` was listed as `2 weeks`.

**Cause.** The table used the format for elapsed times, which rounds to one unit.

**Fix.** A setting is printed in the largest unit up to a day that divides it.

**Test.** `a_purge_is_previewed_run_and_undone`.
