# A stalled server with most of the cluster's disks got no failover

**Found by.** A model, in the source.

**How it showed.** In a test of the leader's map, the four stalled disks of one server stayed in use beside two servers with one disk each.

**Cause.** Stalls of over half of all disks counted as overload, even on one server.

**Fix.** Stalls that are confined to one server count as one fault, if another server is reachable.

**Test.** `the_stalled_disks_of_one_server_are_unavailable_even_if_they_are_most_disks`, which failed without the fix.

**Cost.** None.
