# Writable pages beside a running overwrite

**Problem.** A write-back stores only the bytes that differ from the page's copy. Between a write's commit and its recall, a reader on any mount can see the new value while a page has the old one.
A store of that old value [is then lost](bugs/store_after_indirect_read_is_lost.md). [leases.md](../docs/internals/leases.md#page-leases) has the present protocol.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Write every byte of a dirty page | Erases other mounts' writes to that page. |
| Readers wait for the recall after the commit | Also covers write-backs and appends. But every read needs a new request, which mounts of 0.5.0 do not send. A page read would wait for other mounts' recalls, and those for their page reads. |
| The primary refuses a write whose range was read since its recall | A load in a loop starves the writer. A writer of 0.5.0 fails at a second refusal. |
| The holder blocks fills between two recalls | It cannot tell the two apart, and a new holder gets only the second. |
| A recall before each write-back | Two mounts with the same dirty page would wait for each other. |
| **The primary lists its running overwrites, and a writable fill asks it first** | Works with writers and readers of 0.5.0, and before the finalization. |

## What failed

Both showed in a tester's random load without faults, on overloaded CPUs.

| First version | Result | Change |
|---|---|---|
| The fill waits whatever the mount does. No step of an update was thought to depend on a parked read. | Beside truncates, the recall before a write reached its timeout of 1 s. Seven calls in 20 episodes then got `EIO`, against none in 19 before. By the source, the truncate's caller waited for the parked page, and the recall for that caller. | The fill continues once a recall is 100 ms old. No call in 20 episodes failed. |
| An overwrite leaves the list with its reply or after 3.5 s | A killed writer would block its pages for that long. An episode with killed writers took 4.2 s, but [so can one without the change](bugs/racing_truncates_wait_for_lease.md). | The writer withdraws it. |
