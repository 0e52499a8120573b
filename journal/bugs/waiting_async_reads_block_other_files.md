# Waiting asynchronous reads blocked other files

**Found by** an independent tester (a model).

**Symptom.** While 256 asynchronous reads waited for the archive tier, `msync`, asynchronous I/O and releases of online files hung.

**Cause.** All of them share the kernel's background queue, which the mount limited to 256 requests.

**Fix.** The limit is 8,192. That many waiting requests still block the others: the kernel has one queue, and no reply makes it repeat a request
later.

**Test.** The control of the expected-failure case `full_background_queue_blocks_other_files`, with 4,096 reads.

**Cost.** The mount holds the data of up to 8,192 asynchronous writes.

**Evidence from the source of Linux 7.3-rc7.** A connection has one list of background requests, and `flush_bg_queue` (`fs/fuse/dev.c`) sends from its head only while `active_background` is below `max_background`.
The limit is a 16-bit field of the reply to `INIT`, and nothing reserves a part of it for a file.
