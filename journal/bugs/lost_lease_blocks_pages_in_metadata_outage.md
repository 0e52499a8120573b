# A lease that is lost in a metadata outage blocks page reads

**Found by.** An independent tester (a model).

**How it showed.** Without a metadata majority, a mount was cut off for 5 s. `pread` worked afterwards, but `sendfile` and page faults still waited after 20 s. 0.3.0 does so too.

**Cause (from the source).** The lost lease inflates the size, and only a refresh lowers it. `refresh_attributes` needs the metadata service, unlike `query_size`.

**Fix.** The refresh takes the size from the objects, and the other attributes from the latest reply. With only that, `sendfile` still waited: its open had
left the inode without attributes, while Python's `mmap` calls `fstat`. So the table of closed files keeps them.

**Test.** `lost_lease::page_reads_continue_after_a_lost_lease_without_a_metadata_majority`.
