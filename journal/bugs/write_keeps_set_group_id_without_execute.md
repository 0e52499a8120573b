# A write kept a set-group-ID bit without group execute permission

**Found by.** An independent tester (a model).

**Symptom.** A user outside the file's group wrote to a file of mode 2666, which kept that mode. On ext4 it became 0666. 0.3.0 does the same.

**Cause.** `has_privileges` counts the bit only with group execute permission, so the mount does not request its removal.

**Partial fix.** The mount requests the removal if the latest attributes that it has given the kernel have the bit, and the writer is neither root nor in the group.

**What remains.** The mount does not know of a bit that another mount has set since the file's last `open` or `stat`, and a new worker knows of none until the next.
A squashed root's write keeps the bit too. If `has_privileges` counted the bit, members' writes would need the metadata service after each layout change, and wait in its outage.
A fix without that cost needs the group in the layout, which changes the wire format.

**Tests.** `permissions::only_a_write_from_outside_the_group_clears_a_set_group_id_bit_without_execute_permission`, which failed without the fix.
The expected-failure test `write_keeps_set_group_id_without_execute` now sets the bit after the `open`.

**Cost.** Two lookups in a table for each write. A write to such a file reads `/proc` twice if the group is a supplementary one.
