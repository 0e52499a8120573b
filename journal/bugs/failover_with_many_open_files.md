# A change of the leader stalls mounts with thousands of open files

**Found by.** [The measurement of small files](../small-file-cost.md). An independent tester (a model) found the cause.

**How it showed.** 64 processes on 4 mounts created files, wrote 1 KiB to each and kept them open. Then the leader was killed.
The mounts, 8 servers and 3 replicas shared 4 CPUs of a machine with a load average of 120 to 360. Each row is one run, and in each one all four workers were replaced.

| Build | Open files | Slowest call |
|---|--:|--:|
| 0.4.0 | 25,600 | 8.5 s |
| ed2a526b | 25,600 | 9.1 s |
| ed2a526b | 102,400 | 7.4 s |
| ed2a526b, a development build | 19,200 | 7.4 s |
| The same with the attempt | 19,200 | 5.1 s |

On 16 CPUs, the slowest call took 3.7 s with 25,600 files and 6.1 s with 102,400.

**Cause.** The first guess was the new leader's step for each unsealed file. A profile with 102,400 files showed that the leader used a sixth of the CPUs at most in the first 5 s, and the mounts about twice as much or more.

1. Each open file has a page lease with its own task. When the session's renewal is overdue, all of them move from the leader to their coordinators at once.
2. Those tasks fill the worker's run queue. Its supervisor found it unresponsive 1.5 s after the kill, and replaced it.
3. The next worker restores every handle, and requests a layout for each. Other calls wait behind those requests.

85 s after that kill, the mounts and servers still saturated the CPUs, and calls took over 1 s. By the source, a mount asks the leader for no new lease on an unsealed file,
so every lease then keeps polling its coordinator.

**Attempt.** A semaphore let only 512 overdue leases of a client move before their deadline. The first lookup and create returned after 2.1 and 2.5 s,
but the workers were replaced all the same, and a lookup then took 5.1 s. The other leases share one deadline, which had probably passed. It was reverted.
Also, a new leader recalls the lease of each file that its holder has written, since the generation has passed.

**First fix, since removed.** While a mount had 256 leases at coordinators, another lease on the size alone waits for the leader until it is recalled or about to expire. The mount then
inflates the kernel's size and returns the lease, as for concurrent writers. That takes no request. The size stays inflated until the last `close`, because thousands of
refreshes at the end of a back-off would be the same overload. Keeping those leases at the new leader was rejected: it cannot know whether another client has had a grant for writing.

`run_faults.py leader-killed --open-file-count 6400 --writer-count 16 --seconds 6`, with 25,600 files, on six CPUs of a machine with a load average near 190:

| Build | Slowest call (s) | MiB/s during the fault, of 43 |
|---|--:|--:|
| b26ecbda | 7.9, 7.1, 9.3 | 7, 8, 5 |
| With the fix | 2.4, 2.8, 2.7 | 40, 39, 37 |
| With the fix and `--open-for-append` | 9.0 | 25 |

That widened the inflated size, and did not help appenders and mappings, which need the true one.

**Fix.** [One channel for each mount, and watches](../idle-leases.md), which has the costs. The limit is gone. With `O_APPEND` on four idle CPUs, the slowest call took 2.5 to 3.6 s. Mappings were not run.

**Test.** `a_thousand_leases_outlast_a_metadata_outage`.
