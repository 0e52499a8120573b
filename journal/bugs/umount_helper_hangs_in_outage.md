# `umount -c` waits for an unreachable cluster

**Found by.** An independent tester (a model).

**Symptom.** With nothing open or mapped and all servers down, `umount -c` waited until the cluster returned. systemd stops mount units that way. With
`-i`, which omits the helper, it returned at once.

**Cause.** umount(8) does not pass `-c` to a helper. The helper runs `umount -i`
(`stripefs/src/commands/nodes/unmount_helper.rs`), which calls `stat` on the mount point.

**Fix.** The helper always passes `-c`, since its caller has resolved the path.

**Test.** `umount_needs_no_metadata_leader`.

**Cost.** None.
