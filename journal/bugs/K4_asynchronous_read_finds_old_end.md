# An asynchronous read finds an old end of file (open)

**Found by.** The project. An independent tester (a model) reproduced it.

**How it showed.** On a cut-off mount with an `O_APPEND` descriptor, a Linux AIO read returned 0 bytes after another mount's extension.

**Cause.** The kernel answers such a read itself at or past its size (Linux 6.12, `fs/fuse/file.c:3081`). Only an inflated size forces a request, and that gives the next append a position above 2^62, or `SIGXFSZ` under `RLIMIT_FSIZE`.

**Fixed part.** A lost lease now inflates the size of a file on which the mount has seen an asynchronous read (`lost_lease_inflates_the_size_of_an_appended_file_once_it_has_had_an_asynchronous_read`).

**What remains.** A first asynchronous read at the end sends no request, so the mount cannot know of it.

**Failed attempt.** A build that inflates for every readable file passed `asynchronous_read_finds_old_end`. But after a plain append during the same outage, `lseek` returned 5380112704847478784 instead of 101. That wrong answer needs no asynchronous call, so the change was removed. Holding the inode lock meanwhile would keep appends from reading the size, but no signal or soft timeout could end their wait (`fs/fuse/file.c:1400`).
