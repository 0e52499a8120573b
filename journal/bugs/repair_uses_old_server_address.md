# Damage was never repaired after the other copy had changed its address

**Found by.** An independent tester (a model).

**How it showed.** `TARGET_DAMAGED` stayed although the other copy was intact and up. The loss of that copy then lost the files.

**Cause.** A repair fetches from the addresses of the replica's last activation, and a registration gives a closed file no new epoch.

**Fix.** A repair that cannot reach a member reports `NotReady`. The controller then configures the object, which starts an epoch with the
current addresses.

**Tests.** `a_repair_finds_the_other_copy_at_its_new_address`.

**Cost.** One report for each repair that fails.
