# `stripefs find` bypasses a call limit

**Found by.** An independent tester (a model).

**Symptom.** Under `job limit --calls 5`, `stripefs find` ran 30 to 90 times a second through a mount, and `ls -f` under twice.

**Cause.** The control calls are extended attributes, and `getxattr` uses `run!` instead of `run_limited!`
(`fuse/src/dispatch.rs`). `trash list`, `undelete` and `trash empty` have no limit either.

**Fix.** The attributes that list or change names wait like other calls on names. `find` runs 5.1 times a second.

**Test.** `a_rename_that_waits_for_a_call_limit_delays_no_rename_of_another_user`, which fills the queue with listings of the trash.

**Cost.** None without a limit.
