# Root's `fallocate` of a file with a capability clears its set-ID bits

**Found by.** The project.

**How it showed.** `posix_fallocate` by root changed the mode 6755 to 0755. On tmpfs, the file lost only its capability. A file without a
capability kept its mode.

**Cause.** A regression of e935fea6. After it has removed the capability, the kernel sends a `SETATTR` without any field, which the mount
took for `chown(-1, -1)`. `copy_file_range` had the same effect.

**Fix.** That request keeps the bits if root's thread is in a call that changes content. If the call is unknown, it still clears them.

**Test.** `permissions::allocation_by_root_keeps_the_set_id_bits_of_a_file_with_a_capability`.

**Cost.** One read of `/proc` for such a request.
