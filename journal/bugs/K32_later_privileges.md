# A write kept privileges that were granted after its `open`

**Found by.** The project.

**How it showed.** A set-ID bit or capability from another mount or from the library survived writes through an earlier descriptor. Squashed root kept them always.

**Cause.** A write does not ask the metadata service, and nothing told the writer's mount.

**Fix.** The leader fences a file's writers when it grants a privilege, and each layout for writing tells whether the file has one. Only then does the mount ask whether root keeps it, and clear it before the write returns.

**Failed attempt.** The granting mount started the generation by setting the modification time, and writers queried the privileges in every generation, with a timeout. That [reverted times](chmod_reverts_modification_time.md), and [kept privileges in a failover](write_keeps_set_user_id_in_failover.md).

**Test.** `permissions::write_clears_privileges_of_a_file_without_execute_bits_and_those_granted_after_its_open` and `write_by_squashed_root_clears_a_later_set_user_id_bit`.

**Cost.** The leader reads the inode for each layout for writing. A grant on a file with writers is two changes.
