# Open: `CREATE` of an open file can undo a change of its size

**Found by** [the model of the kernel's size](../kernel-size-model.md). It was not run on a mount.

**Symptom.** `open` with `O_CREAT` finds no name, and another mount then links or renames a file to it that this mount has open. The reply can undo a concurrent local extension until the next update. Beside a truncate, a `chmod` or a second such open, the wrong size can last until the next attribute request.

**Cause.** The caller holds no lock of the inode, so no write waits for it. Another forced reply replaces its marker, and the mount then stops waiting for it.

**Fix.** None was built. The thread's next request is the only other evidence, and waiting for that would hang if the caller has no thread ID.

**Test.** In `kernel_inode::state::model`: `create_of_an_open_file_undoes_no_truncate`, which is expected to fail.
