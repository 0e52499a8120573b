# A change of the leader stalls mounts with thousands of open files

**Not fixed.** One attempt only postponed the overload.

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
A fix needs one timer for all leases of a session, and one poll and subscription for all leases at a server.

**Test.** None. Whether a call exceeds 5 s depends on the idle CPU time.
