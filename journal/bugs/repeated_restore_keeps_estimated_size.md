# `repeated_restore_keeps_estimated_size`

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, several faults: REGRESSION. A restore that is repeated with the returned disks gives intact files an invented size, under their own names and with exit status 0

Sequence, as in docs/operator/recovery.md: restore with `--lost s0,s1`; start the cluster; the servers return; repeat the restore with the same
backup. No program touches a file in between. 9 to 13 of 30 files of 5,000 bytes then have 1,048,577, 2,097,153 or 3,145,729 bytes.
The command lists no file. In random runs, empty files got 1 or 65,537 bytes, and `read` returned that many.

Promise: O2 (current content and size), O3 (a restore can be repeated).
Frequency: 3 of 3, and 2 of 2 random runs; the control passes. 7b16ad1 passes (one run).

Cause (from the source): `estimate_totals` (controller-state/src/restore/file.rs) raises `record.size` of a damaged file to include one byte of
its first lost stripe. The surviving objects store that record as their label. The repeated restore continues this label
(`select_branch` in restore/branches.rs, since the objects are the same), and the seal does not lower the size.
It affects files that end before their first absent stripe.

Elsewhere: `estimate_totals` also changes `modification_time` (no difference seen).

**Fix.** The restore records the size without the lost byte in `PROVEN_SIZES`. Until a truncate, labels carry that size and are marked as not
sealed, so the next restore measures or estimates the size again.

**Test.** `a_damaged_file_gets_its_exact_size_when_its_servers_return`

**Cost.** A new table, and a lookup in it for each label, truncate and deletion.
