# Shares and limits of jobs

**Conclusion.** The leader divides a limit between clients by demand, and a call waits after it has taken effect. A transfer names its job in a trailer.
Small jobs are still not protected from queues in the network.

**Problem.** Fair queues had a member for each client, so a job on 1,000 nodes got 1,000 shares, and nothing bounded a job.

These options were rejected on paper, and not built:

| Option | Why not |
|---|---|
| An envelope variant around each request | It needs a second decoding, and hides the request from everything that inspects frames. The decoder of 0.4.0 ignores a trailer. |
| The job of the calling task | A batch and a read-ahead have no single caller. The transport looks the job up by file. |
| A wait before a write | The mount inspects the caller's system call and ring as the request starts. Afterwards a write holds no ID, deadline or credit, and a read's real length is known. |
| An equal part of the limit for each client | One busy client among 1,000 would get a thousandth. |
| Increments of the statistics | A lost report or a new leader would lose them. Totals can be sent any number of times. |

## Measured

`bench/faults/run_faults.py --jobs`, once, on a loaded machine. Eight ranks on four mounts with a limit of 20 MiB/s wrote 19.8 MiB/s.

| Job with writes of 4 KiB | Writes per second alone | Beside 512 writers that saturate links of 100 Mbit/s |
|---|--:|--:|
| One rank on its own mount | 1,425 | 17 |
| One rank on a mount of the checkpoint | 1,920 | 12 |
| Four ranks on that mount | 4,513 | 59 |

The goal was half of the rate. A write takes 60 to 80 ms, which matches two FIFO queues of 30 ms: at the primary's link and at the backup's. Those are outside of
every process, so no weight applies. One fragment of 128 KiB alone takes 10 ms on such a link, against 0.6 ms for the idle write. What remains to try is a
DSCP mark on the control connections, or holding back large transfers to the servers that a small job uses. Disks and CPUs as the limit were not measured.

## What went wrong

Drawing the identifier of a client's counters from the runtime's random numbers changed the random choices in the tests on virtual time, and
`a_nearly_full_cluster_takes_overwrites_and_repairs_itself_after_the_loss_of_a_server` then got `ENOSPC` with 6 files of one stripe. The identifier now
derives from the client's ID, and that test passes. The failure is [a bug of the failover](bugs/K16_replacements_do_not_fit.md) that depends on the placement.

An independent tester (a model) found that a job with a limit of 20 MiB/s wrote 220 MiB/s if its launcher had opened a file on the mount before the `exec`. The one lookup
of that thread had found no job, and the files that it opened within 10 s kept that account. The lookup is now repeated three times within that period.
