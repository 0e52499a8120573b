# Root's `fallocate` of a file with a capability clears its set-ID bits (open)

**Found by.** The project.

**How it showed.** `posix_fallocate` by root changed the mode 6755 to 0755. On tmpfs, the file lost only its capability. A file without a
capability kept its mode.

**Cause.** Not analysed.

**Fix.** Not fixed.

**Test.** None yet.
