# A write kept a set-group-ID bit without group execute permission

**Found by.** An independent tester (a model).

**Symptom.** A user outside the file's group wrote to a file of mode 2666, which kept that mode. On ext4 it became 0666. 0.3.0 does the same.

**Cause.** `has_privileges` counted the bit only with group execute permission, so the mount did not request its removal.

**First attempt.** The mount used the latest attributes that it had given the kernel. It missed a bit that another mount set after the `open`, a new worker knew of none, and a squashed root kept the bit.
That code now serves only generations from before the finalization of version 5.

**Fix.** The bit starts a generation and shows in its layout, like any other privilege. The mount then sends `DescribePrivileges` once, and decides each write from the group in the reply.

| Option | Why not |
|---|---|
| The group in the layout | The layout's encoding is frozen for rolling upgrades. |
| `GetPrivileges` counts the bit | Every member's first write would commit a change, and wait in a metadata outage. So would those of old mounts. |
| The mount fetches the attributes | They need the size, so an `open` would wait for the storage servers. |

**Tests.** `permissions::only_a_write_from_outside_the_group_clears_a_set_group_id_bit_without_execute_permission` and
`write_from_outside_the_group_clears_a_later_set_group_id_bit_without_execute_permission`.

**Cost.** One metadata request for each generation of such a file. A write to it reads `/proc` if the group is not the caller's primary one.
