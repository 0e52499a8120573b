# Testing on Debian's kernels

**Problem.** All tests ran on one build of Linux 7.3, although users run 6.1 and 6.12, whose FUSE differs in `sendfile`, `io_uring` and `close`.

**Choice.** `tests/kernels/run` boots Debian's kernel packages in QEMU's software emulation, with the host's `/usr` shared read-only. That needs no KVM and no image, and runs the test binary as it was built.
It keeps package lists of its own, so it can fetch other suites' kernels without changing the machine's sources.

**What it costs.** On four cores of a busy machine, a cluster took about 10 s to start, and 27 tests took 14 minutes. That is too slow for CI. Each module now runs separately, because the first run was
stopped before the test binary had printed any failure's output. The guest has no random addresses, so that QEMU can reuse translated code. That guess was not measured alone, and 8 tests still took 197 s.

**What it found.** Four tests failed, [for these causes](#the-four-failures). A fifth required `EOPNOTSUPP` for a long `io_uring` write at the file position, which 6.12 performs correctly.
It now also accepts the whole write with the right position.

For the `EAGAIN` of an asynchronous append, the mount could treat a sleeping worker of `io_uring` as blocked in its write. That was not built. An idle worker sleeps in the same state, so a completed entry's append flag
could move a later write to the end of the file, which is worse than an error.

**The units.** `packaging/check-units` ran in such a guest under systemd, up to its last step, whose purge the shared `policy-rc.d` kept from stopping the units. It had not been updated for root squash, and failed at its first write.

## The four failures

A script in the guest printed the kernel stack of each thread that waited in FUSE.

| Test | Trace | Result |
|---|---|---|
| Both `ring_write_*takes_no_effect_after_its_*` | The killed child waits in `fuse_flush`, for an inherited file | [A limit of these kernels](bugs/close_waits_for_inode_lock.md). Without that descriptor, both pass on both kernels. |
| `process_with_an_asynchronous_request_can_be_killed_in_an_outage` | The child waits in `io_submit`, not in `io_getevents` | The test now expects that call there, and passes on both. |
| `crash_without_resending_leaves_no_lock_of_a_closed_file` | `ENODEV` from the test's own shared mapping on 6.1 | It now uses a private one there, and then meets the next cause. |

That last test failed in three of three later runs on 6.1 and two of two on 6.12, where it had passed before. The host's load average was 90 to 300 on 32 cores. In the four runs whose log was kept,
the supervisor replaced workers for their silence, once at least 11 times in 11 s. With a readable handle and an ended lease it waits only 300 ms, also for a new worker's first heartbeat.
Whether a new worker was only slow or was blocked was not traced. [Slow successors now stay](bugs/slow_workers_are_replaced_forever.md), but this test was not repeated. So the release of those locks is still unconfirmed on 6.1.

QEMU opened `/dev/kvm`, but that guest printed nothing in 40 s. An emulated one booted and ran a job of 17 s within 42 s.

## The mount's reproducers

These are independent testers' scripts for lost writes and stale pages, with longer timeouts for their set-up. Each result is one run, on a build with their fixes.

| Kernel | Result | Scripts |
|---|---|---|
| 6.12 | Passed, and failed with 0.5.0 | `racing_punch_zeroes_later_write`, `store_beside_extending_write_is_lost` (after two timeouts beside other guests) |
| 6.12 | Passed; 0.5.0 was not run | `worker_crash_in_truncate_zeroes_remote_write`, `same_size_truncate_leaves_old_end`, `racing_fallocate_hides_remote_write`, `preempted_write_hides_synced_write`, `preempted_append_exposes_bytes_past_end` |
| 6.12 | Timed out | `preempted_chmod_discards_stores`; `overtaken_truncate_keeps_old_pages`, after 6 correct rounds of 16 |
| 6.1 | Passed | `preempted_chmod_makes_append_overwrite` |
| 6.1 | No result | `sendfile_beside_append_and_truncate_fails` and `inflated_size_bypasses_file_size_limit` timed out. `killed_limited_write_makes_append_overwrite_data` twice got `EIO` in its set-up; the kept log shows a replaced worker. |

A pass in emulation is weak evidence: 0.5.0 also passed the two scripts `*_makes_append_overwrite*` of `chmod` and the killed write on 6.12. More than one guest on three shared CPUs gave mostly timeouts.

## Preempted callers in the harness

The scenario `preempted` runs a call beside a busy thread of the same `SCHED_FIFO` priority on one CPU, so that the call does not run after its reply. `SCHED_IDLE` beside busy loops needs no privilege, but
has no bound on the delay, so it could give false stalls. It was not built.

| Version | 0.5.0 | With the fixes |
|---|---|---|
| A delay after every reply, with the file open | 2 wrong sizes and 2 `EINVAL` in 53 rounds | 1 documented error of `sendfile` in 57 rounds |
| No delay for preliminary requests, and also a closed file | A wrong size in each of 3 runs, of 28 rounds in all | None in 162 rounds |

Those runs had no other scenario. With all of them and the faults `kill-storage,pause-storage,kill-leader`, one of five runs of 20 s on overloaded CPUs had a wrong size in `pages`:
a read ended at 14,784 bytes or earlier in a file of at least 15,056. Its history was not kept, and two more runs of its seed, 2, passed. The busy thread can delay any caller on its CPU,
so the scenario may be the trigger. The cause is unknown, and so CI does not use the scenario.
