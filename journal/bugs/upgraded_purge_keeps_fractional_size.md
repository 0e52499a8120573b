# A `purge --size 0.5G` that 0.5.0 had stored still takes small files

**Found by.** An independent tester (a model).

**Symptom.** After the upgrade, that rule purged a file of 10 bytes.

**Cause.** 0.5.0 has stored the range 0 to 512 MiB, and [the check](upgraded_purge_keeps_unsigned_size.md) in
`check_conditions` refuses only a range that starts at 1 byte. `2G` and `1.5G` also still run, with a lower bound that is 1 GiB smaller.

**Fix.** The leader runs a purge with a size only if that has no upper bound, is one exact size, or is all sizes below a multiple of 1 KiB. The stored range does not say whether it had
a sign: `0.5G` and `-536870913` give the same one. No fraction of up to four digits gives a range that passes.

**Test.** `policies::a_purge_with_the_rounded_size_of_version_5_is_refused`.

**Cost.** A purge with `-1000` or `-0.3G` is refused too, and needs `-1K` or `-300M`.
