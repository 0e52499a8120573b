# A write kept privileges that were granted after its `open`

**Found by.** The project.

**How it showed.** A set-ID bit or capability from another mount survived writes through an earlier descriptor.

**Cause.** A write does not ask the metadata service, and nothing told the writer's mount.

**Fix.** A mount that grants a privilege also sets the modification time to its current value, which starts a generation. Every later write learns of that from its storage server. The writer's mount then queries the privileges, and clears them before the write returns. No stored command changes its meaning. A grant through the library starts no generation.

**Test.** `permissions::write_clears_privileges_of_a_file_without_execute_bits_and_those_granted_after_its_open`.

**Cost.** Unprivileged writers make one round trip to the metadata service for each mount, file and generation. A grant is two changes, and can undo the modification time of a concurrent write.
