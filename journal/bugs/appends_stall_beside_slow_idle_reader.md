# Appends stall beside a slow, idle reader

**Found by** an independent tester (a model).

**Symptom.** 16 threads each appended once a second, while another mount with a link delay of 200 ms had the file open. Appends took 19 s.

**Cause.** Each append waits until that mount has the new size, which takes three of its round trips. The kernel serializes a mount's appends
under the inode lock, so their recalls cannot be combined.

Only the first of these fixes was built:

| Option | Why it fails |
|---|---|
| Ask the objects for the size, without the leader | The longest append still took 19.3 s. |
| Use the size in the recall, without a query | One round trip remains, and 16 of them take 6.4 s. |
| Return before the recall | `fuse_direct_IO` ends an asynchronous read at the cached size without a request, so the reader could see a false end of file. |
| Let a slow holder give up its lease, as one that is cut off does | Its kernel then has the inflated size, so `FIONREAD`, `copy_file_range` and `AT_STATX_DONT_SYNC` are wrong for as long as the link is slow. That trades a stall for wrong answers. |

**Fix.** The last option was [adopted later](../inflated-size.md). The longest append then took 2.5 s.

**Test.** `consecutive_slow_queries_suspend_the_lease`.
