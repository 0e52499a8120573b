# `soft_sendfile_of_damaged_file_hangs`

**Found by.** An independent tester (a model), in the fix of [`slow_leader_fails_open_of_damaged_file`](slow_leader_fails_open_of_damaged_file.md).

**How it showed.** On a soft mount, `sendfile` of a damaged file waited through a metadata outage. So did that of an empty file before that fix.

**Cause.** A holder whose lease only the leader can protect waited for an overdue renewal without a timeout.

**Fix.** That wait follows the client's wait policy.

**Test.** `a_page_lease_that_needs_an_unreachable_leader_times_out`, which fails without the fix.

**Cost.** None.
