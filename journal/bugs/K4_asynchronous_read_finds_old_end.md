# An asynchronous read finds an old end of file

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** On a cut-off mount with an `O_APPEND` descriptor, a Linux AIO read returned 0 bytes after another mount's extension.

**Cause.** The kernel answers such a read itself at or past its size (Linux 6.12, `fs/fuse/file.c:3081`). Only an inflated size forces a request, and that gives the next append a position above 2^62, or `SIGXFSZ` under `RLIMIT_FSIZE`.

**First fix.** A lost lease inflated the size once the mount had seen an asynchronous read. A first read at the end sends no request, so it was missed.

**Rejected then.** A build that inflates for every readable file passed the reproducer. But after a plain append during the same outage, `lseek` returned 5380112704847478784 instead of 101.
Holding the inode lock meanwhile would keep appends from reading the size, but no signal or soft timeout could end their wait (`fs/fuse/file.c:1400`).

**Fix.** That build was [adopted later](../inflated-size.md).

**What remains.** The size stays if the lease ends while a truncate of that mount waits for a page, or keeps a dirty one in the cache. An inflated size would make that page's zeros content.

**Test.** `lost_lease::first_asynchronous_read_of_an_appended_file_waits_for_the_lease`.
