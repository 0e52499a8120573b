# An fstab mount ignored a configured `ro`

**Found by.** An independent tester (a model).

**Symptom.** After `join client -o ro`, the printed fstab line gave a writable mount.

**Cause.** mount(8) passes `rw` for every line without `ro`, and the last option won.

**Fix.** `mount.stripefs` ignores `rw`, which is the default anyway.

**Test.** `mount_helper_keeps_a_configured_read_only_option` in `crates/stripefs/tests/cluster/setup.rs`.

**Cost.** An explicit `rw` in fstab no longer overrides `ro` in `mount.options`.
