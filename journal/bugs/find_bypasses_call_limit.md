# `stripefs find` bypasses a call limit (open)

**Found by.** An independent tester (a model).

**Symptom.** Under `job limit --calls 5`, `stripefs find` ran 30 to 90 times a second through a mount, and `ls -f` under twice.

**Cause,** as read from the source. The control calls are extended attributes, and `getxattr` uses `run!` instead of `run_limited!`
(`fuse/src/dispatch.rs`). `trash list`, `undelete` and `trash empty` have no limit either.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `find_bypasses_call_limit`.
