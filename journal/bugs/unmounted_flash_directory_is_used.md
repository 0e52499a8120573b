# Journals went below the mount point of an absent flash device

**Found by** an independent tester (a model).

**Symptom.** Servers started while their flash devices were not mounted, and confirmed writes from the parent file system. After a power loss and a boot that
mounted the devices, no target opened, and the documented step discarded a synced file.

**Cause.** Any existing directory counted as the device. The check for deleted files used the open directory, so it also missed a lazy unmount, a mount on top and a rename.

**Fix.** `join` and each new journal record the directory's mount point in `disks.toml`, and no journal is created while nothing is mounted there. Each flush also checks
that the path still leads to the open directory. A start replays a journal wherever it finds it, so that a copy of the directory works. A marker file on the device was rejected on paper:
an emptied device would stay unused, and 0.5.0 wrote none.

**Test.** `flash::a_flash_directory_whose_device_is_not_mounted_counts_as_absent` and `no_change_is_confirmed_from_a_flash_directory_that_has_left_its_path`.

**Cost.** Two `stat` calls for each flush. A server that was configured by hand or by 0.5.0 has no record until it has once used the mounted device.
