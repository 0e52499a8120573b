# A `purge --size 0.5G` that 0.5.0 had stored still takes small files (open)

**Found by.** An independent tester (a model).

**Symptom.** After the upgrade, that rule purged a file of 10 bytes.

**Cause,** as read from the source. 0.5.0 has stored the range 0 to 512 MiB, and [the check](upgraded_purge_keeps_unsigned_size.md) in
`check_conditions` refuses only a range that starts at 1 byte. `2G` and `1.5G` also still run, with a lower bound that is 1 GiB smaller.

**Open:** no fix attempted yet. A rule with `+0.5G` is not affected.

**Test.** The expected-failure test `upgraded_purge_keeps_fractional_size`.
