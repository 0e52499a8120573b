# A large mapping showed old bytes after SIGHUP

**Found by** an independent tester (a model).

**Symptom.** With 4.5 GiB read through an `O_RDWR` mapping, a remote write returned before the new worker had dropped any page.

**Cause.** The worker copied every page copy to its heap before it started. Freeing them at the last close also stopped its heartbeat.

**Fix.** It decodes only their keys, drops the pages on several threads, and frees copies in the background. If a start still outlasts the lease, the
[cleaner](K5_stopped_mount_shows_old_bytes.md) drops the pages.

The limit on copies had a gap too: files with fewer than 4,096 were never evicted. The eviction now takes the file with the most.

**Test.** `mappings::stopped_and_killed_mounts_keep_no_pages_after_a_remote_write` covers the cleaner.
`mappings::new_worker_does_not_load_the_page_copies_into_its_heap` covers the start.

**Cost.** None. The start still takes time in proportion to the number of copies.
