# Asynchronous writes deadlocked with a write-back

**Found by** an independent tester (a model).

**Symptom.** With 256 asynchronous writes to a dirty page in flight, all asynchronous I/O of the mount hung.

**Cause.** Each write waited for the page's invalidation, whose write-back waited for a slot in the same background queue.

**Fix.** At most 128 reads and writes wait for invalidations of files with dirty pages, which is far below the queue's length. The invalidation of a
further write runs in the background. Linux 7.3 drops those pages itself before it completes the call.

**Test.** `mappings::asynchronous_writes_to_a_dirty_page_do_not_block_its_write_back`.

**Cost.** On kernels without `fuse_aio_invalidate_worker`, a mapping on the same mount can lag behind such a further write until that invalidation
ends.
