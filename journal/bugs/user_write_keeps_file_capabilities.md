# A user's write kept a file capability

**Found by.** An independent tester (a model).

**How it showed.** After `chmod a-x`, a write and `chmod +x`, the owner's own content had the capability.

**Cause.** The mount looked for capabilities only if the mode had an execute bit, and once for each handle.

**Fix.** [Each layout for writing](K32_later_privileges.md) tells whether the file has any.

**Test.** `permissions::write_clears_privileges_of_a_file_without_execute_bits_and_those_granted_after_its_open`.

**Cost.** The leader reads the inode for each such layout.
