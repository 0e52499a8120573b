# A rename over a closed file got a false EDQUOT

**Found by.** An independent tester (a model).

**Symptom.** `mv new project/checkpoint` failed on every retry, although it left 30 of 50 MiB used.

**Cause.** The replaced file stayed charged until its deletion, which follows the rename. Only writes stopped charging for closed, unlinked
files.

**Fix.** The leader tells the state machine that the replaced file is closed, with the new command `RenameOverClosedFile`, so that old logs
replay unchanged. It also discharges the destination's closed, unlinked files before a rename, `chown` or `chgrp`. The leader learns of a
close with the client's next renewal, for which a rename [waits](rename_after_unlink_gets_false_edquot.md).

**Test.** `a_rename_is_not_charged_for_the_closed_file_that_it_replaces` in `crates/stripefs/tests/mount/quota.rs`, which fails without the
fix.

**Cost.** In a cluster with quotas, two more row reads for a rename between directories or a change of the owner.
