# Shares and limits of jobs

**Conclusion.** The leader divides a limit between clients by demand, and a mount's call waits before it takes effect, unless it blocks another user. A transfer names its job in a trailer.
Small jobs are still not protected from the queues of the network and of the kernel's scheduler.

**Problem.** Fair queues had a member for each client, so a job on 1,000 nodes got 1,000 shares, and nothing bounded a job.

These options were rejected on paper, and not built:

| Option | Why not |
|---|---|
| An envelope variant around each request | It needs a second decoding, and hides the request from everything that inspects frames. The decoder of 0.4.0 ignores a trailer. |
| The job of the calling task | A batch and a read-ahead have no single caller. The transport looks the job up by file. |
| An equal part of the limit for each client | One busy client among 1,000 would get a thousandth. |
| Increments of the statistics | A lost report or a new leader would lose them. Totals can be sent any number of times. |

## Waits under the kernel's locks

At first a call waited after its effect, because the mount must inspect its caller as the request starts. So [asynchronous I/O escaped](bugs/asynchronous_io_bypasses_rate_limit.md).
The wait now lies between that inspection and the effect. In either position, the kernel holds the file's lock during a write, and a directory's during most calls on names.
[Other users waited](bugs/limited_overwrite_blocks_fsync.md) for those, and send no request until they have them.

| Option | Result |
|---|---|
| Wait in the thread's next request without a lock | A thread that only writes sends none. Not built. |
| Short writes | Many programs take a short write to a regular file for an error, and an append would lose its atomicity. Not built. |
| Bound each wait | One call holds the lock during all of its requests, and a bound for each call would free large calls from the limit. Not built. |
| No wait while another user has the file open | One `tail -f` would end the limit. Not built. |
| Proceed while another user's thread is blocked on that lock, and keep the debt (chosen) | The `fsync` took 1.2 s instead of 13.5 s, on a machine with a load average above 100. |

While calls wait, one thread reads the state of all programs' threads from `/proc`. It pauses for 20 times the last scan's duration, from 0.1 to 1 s.
With 2,640 threads on the machine, that took 7% of a CPU. Beside eight threads with `--calls 2` in one directory, another user's `mkdir` there took at most 2.0 s.
A thread in the state `D` may wait for the files whose descriptors its call names, and for those that it has just looked up or checked. A blocked `rename` may wait for any
call on a name. So may a thread that shares a file with such a waiter.

A wrong match lets calls pass early, which the job pays later. Two users who contend for one lock were thus expected to make a call each per scan, but [a blocked `rename` lifts the limit](bugs/other_users_rename_lifts_call_limit.md). Threads of the same user, and those outside
the mount's PID namespace, still wait.

## Measured

`bench/faults/run_faults.py --jobs`, once, on a loaded machine. Eight ranks on four mounts with a limit of 20 MiB/s wrote 19.8 MiB/s.

| Job with writes of 4 KiB | Writes per second alone | Beside 512 writers that saturate links of 100 Mbit/s |
|---|--:|--:|
| One rank on its own mount | 1,425 | 17 |
| One rank on a mount of the checkpoint | 1,920 | 12 |
| Four ranks on that mount | 4,513 | 59 |

The goal was half of the rate. A write takes 60 to 80 ms, which matches two FIFO queues of 30 ms: at the primary's link and at the backup's. Those are outside of
every process, so no weight applies. One fragment of 128 KiB alone takes 10 ms on such a link, against 0.6 ms for the idle write. What remains to try is a
DSCP mark on the control connections, or holding back large transfers to the servers that a small job uses. Disks as the limit were not measured.

### Saturated CPUs

Six servers on tmpfs, their mounts and 64 ranks with writes of 1 MiB shared four CPUs of a busy machine. A serial job wrote 4 KiB at a time. Three runs each:

| The small job's write (ms) | On a mount of the checkpoint | On its own mount | In a second, idle cluster on those CPUs |
|---|--:|--:|--:|
| Alone | 0.9 to 1.2 | 0.9 to 1.2 | 0.9 to 1.7 |
| Beside the checkpoint | 7.5 to 9.0 | 5.8 to 7.1 | 1.2 to 1.9 |

**The queue that ignores the share is the kernel's run queue,** through the threads that serve both jobs. By `schedstat`, in one run, a storage server's runtime threads waited 0.94 ms for a CPU
before each slice instead of 0.017 ms, its log threads 1.4 ms, and a mount's session threads 2.5 ms. A write passes about seven such threads in sequence. The idle cluster's threads
use little CPU time, so the kernel prefers them.

| Attempt, three runs each | Shared mount (ms) | Own mount (ms) | Checkpoint (MiB/s) |
|---|--:|--:|--:|
| None | 5.3 to 6.9 | 5.0 to 5.9 | 335 to 351 |
| Slices of 0.1 ms for those threads, by `sched_setattr` | 6.5 to 7.8 | 4.6 to 5.0 | 282 to 328 |
| 8 writes in flight, as a smaller window would give | 8.2 | 5.4 to 6.1 | 359 to 384 |
| 4 | 4.7 to 6.2 | 3.0 to 5.0 | 277 to 368 |
| 2 | 3.3 to 4.0 | 2.1 to 3.2 | 197 to 231 |

No order of the product's queues helps while a thread waits for a CPU. A window protects the small job only once CPUs are idle, which costs the checkpoint 40%. So neither was adopted.
Separate threads for small requests, in the mount, the transport and the log, were not tried.

## What went wrong

Drawing the identifier of a client's counters from the runtime's random numbers changed the random choices in the tests on virtual time, and
`a_nearly_full_cluster_takes_overwrites_and_repairs_itself_after_the_loss_of_a_server` then got `ENOSPC` with 6 files of one stripe. The identifier now
derives from the client's ID, and that test passes. The failure is [a bug of the failover](bugs/K16_replacements_do_not_fit.md) that depends on the placement.

An independent tester (a model) found that a job with a limit of 20 MiB/s wrote 220 MiB/s if its launcher had opened a file on the mount before the `exec`. The one lookup
of that thread had found no job, and the files that it opened within 10 s kept that account. The lookup is now repeated three times within that period.
