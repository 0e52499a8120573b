# A lease that is lost in a metadata outage blocks page reads (open)

**Found by.** An independent tester (a model).

**How it showed.** Without a metadata majority, a mount was cut off for 5 s. `pread` worked afterwards, but `sendfile` and page faults still waited after 20 s. 0.3.0 does so too.

**Cause (from the source).** The lost lease inflates the size, and only a refresh lowers it. `refresh_attributes` needs the metadata service, unlike `query_size`.

**Fix.** Not attempted, for lack of time.

**Test.** The expected-failure test `lost_lease_blocks_pages_in_metadata_outage`.
