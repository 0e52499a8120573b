# A remount changed flags that it did not name

**Found by.** An independent tester (a model), before any release.

**Symptom.** With `ro` in `mount.options` and a line in fstab, `mount -o remount,noexec` made the mount writable. Without such a line, `remount,ro` removed `suid` and `dev`, and `remount,suid` returned 0 without an effect.

**Cause.** mount(8) 2.38 adds `rw` to a line without `ro`, and passes none of `suid`, `dev` and `exec` to a helper.

**Fix.** If the options are the kernel's, an absent `nosuid`, `nodev` or `noexec` means its opposite. Otherwise `rw` cannot override the configuration, [as for a new mount](fstab_mount_ignores_configured_ro.md), and the remount fails.

**Test.** `helpers::remount_changes_only_the_requested_flags`, which failed without the fix.

**Cost.** With a line in fstab, `suid` and `dev` come only from `mount.options`.
