# `umount -c` waits for an unreachable cluster (open)

**Found by.** An independent tester (a model).

**Symptom.** With nothing open or mapped and all servers down, `umount -c` waited until the cluster returned. systemd stops mount units that way. With
`-i`, which omits the helper, it returned at once.

**Cause,** as read from the source. umount(8) does not pass `-c` to a helper. The helper runs `umount -i`
(`stripefs/src/commands/nodes/unmount_helper.rs`), which calls `stat` on the mount point.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `umount_helper_hangs_in_outage`.
