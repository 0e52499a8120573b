# `read` into a shared mapping lost pages

**Found by** an independent tester (a model).

**Symptom.** After `read` into a mapping, `msync` and `fsync`, some pages kept their old bytes if the mapped file was opened, mapped or migrated
meanwhile.

**Cause.** The kernel pins the buffer of a direct read before it sends the request. An invalidation removes those pages from the file nevertheless,
and the reply then fills pages that are never written back.

**Fix.** While it has page copies, the mount looks up the buffer of each synchronous read in `/proc`. If that is a shared mapping of one of its files,
it stores the data there with `process_vm_writev`, verifies it, and then replies. An `open` also keeps the pages now, and so does a new epoch without
another client's write.

Avoiding invalidations is not enough: `fuse_file_mmap` (fs/fuse/file.c) calls `invalidate_inode_pages2` for every `mmap` of a handle with
`FOPEN_DIRECT_IO`, and sends no request.

**What remains.** Other pins are not repaired: AIO, `io_uring`, 32-bit callers, callers that the mount may not trace, `O_DIRECT` reads from other file
systems or mounts, and RDMA. `invalidate_inode_pages2_range` (mm/truncate.c) ignores a page's reference count, and FUSE has no callback that could
refuse. `asynchronous_read_into_mapping_is_lost` shows it. These options were examined against the source, and none was built:

| Option | Why it fails |
|---|---|
| Store through the mapping for AIO too | The control block can be gone once `io_submit` has returned. |
| Take the address from an `io_uring` entry | If its slot was reused, a completed entry can match, and the store would corrupt that buffer. |
| Keep each dropped page in a pipe, and store its later changes | The mapping shows the old bytes when the read completes, which the mount does not learn for another file system. |
| Fail the page's write-back | `fuse_launder_folio` ignores that error. |

**Test.** `mappings::read_into_a_mapping_survives_the_invalidation_of_another_mmap`, `mappings::open_keeps_the_pages_of_a_mapping`,
`page_leases::a_new_epoch_recalls_no_page_that_nobody_has_changed`.

**Cost.** While any file of a mount is mapped through `O_RDWR`, direct reads parse their caller's `/proc/PID/maps`. On an overloaded machine that raised a
cached read from 0.04 to 1.15 ms, so the result is kept for 100 ms or until the next page read or write-back.

**Rejected attempt.** `asynchronous_read_into_mapping_is_lost` passed with [a backing inode](../backing-inode.md), which had other wrong answers.

An independent tester (a model) has shown that a plain `pread` from a second stripefs mount of the machine is lost too, in 22 of 138 rounds. Each read of a mount is direct in the kernel,
and the reading mount repairs only its own mappings. No fix was tried.
