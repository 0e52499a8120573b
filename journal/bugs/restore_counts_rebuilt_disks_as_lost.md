# `restore_counts_rebuilt_disks_as_lost`

**Found by.** An independent tester (a model).

**How it showed.** Two servers each lacked a disk whose data was rebuilt long before. A metadata restore asked for `--lost`, listed files
that were released since the backup as `outdated` and deleted ones as `damaged`, and exited with 3.

**Cause.** `count_losses` counted the domain of each server in `--lost`. Nothing told it which disks had held data.

**Fix.** The summary on each disk marks the targets that are out of service and unreferenced. A server that has reported and lacks only
such targets is no loss. The command still asks for `--lost`. A server that is wholly absent and named with `--lost` still counts;
`--removed` is the flag for one whose data was rebuilt.

**Test.** `absent_disks_whose_data_was_rebuilt_are_no_loss`

**Cost.** A bit for each target in heartbeat replies and disk labels. The bitmap gets the 3,072 bytes less 3 for each server, and a target
beyond it counts as before.
