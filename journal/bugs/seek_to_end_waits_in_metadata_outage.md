# `lseek(SEEK_END)` waited for the metadata majority (fixed in part)

**Found by.** An independent tester (a model).

**How it showed.** A program that seeks to the end before each write stopped for the whole outage. 0.3.0 does so too.

**Cause.** The kernel requests all attributes for the seek, and the mount asked the leader for them.

**Fix.** In an outage, the mount gets the size from the storage servers. It answers with its last other attributes, and makes the kernel discard those.

**What remains.** The seek still waits if the kernel's size is inflated, because the refresh asks the leader. Every run with two writing mounts showed that.

**Test.** `outage::seek_to_the_end_needs_no_metadata_replica`, which failed without the fix.

**Cost.** None was measured. The first seek waits until the client has detected the outage.
