# `open` and unlock stalled behind a dirty mapping

**Found by** an independent tester (a model).

**Symptom.** With 128 MiB of unsynced stores, both took 11 to 18 s.

**Cause.** Both invalidated all pages, with one replicated write for each.

**Fix.** An `open` sets `FOPEN_KEEP_CACHE` once the file has pages under the current lease. Invalidations use [bulk
write-backs](unmount_loses_deferred_pages.md), also that of an `mmap`, which the mount recognizes by its serial requests.

From Linux 6.16 on, an unlock keeps the pages: the mount opens the file itself and calls `sync_file_range`.

**Test.** `mappings::open_keeps_the_pages_of_a_mapping`.

**Cost.** Each unlock or shared lock of a mapped file makes one call of the mount on itself.
