# A truncate stalled the writes of other files

**Found by.** An independent tester (a model).

**How it showed.** The truncate of an object with 400,000 extents stalled all changes on its hard disks for 11 s.

**Cause.** Its commit reads every extent in the range from the index, under the lock that all changes of the target need.

**Fix.** A truncate or punch waits outside of the log, with its replica's later changes, until a thread has read those rows without that
lock. During a long scan the index is read ahead in windows of 1 MiB. The commit still visits each row under the lock, but finds it in the
page cache.

**Tests.** `an_erasure_that_waits_for_the_index_delays_no_other_replica`.

**Cost.** One more thread per target. A truncate or punch of an object with over 512 versions passes it, and decodes its rows twice.
