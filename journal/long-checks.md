# The long checks of 0.5.0

**Conclusion.** No check lost or corrupted a stored byte. They found two bugs, which are fixed, one wrong size on a mount of 0.4.0, and a slower reader.
No harness run with the whole workload passed, because each had calls over 5 s. They need a repetition on an idle machine.

An independent tester (a model) ran them on Linux 7.3. Several checks shared four CPUs of a machine with 32 and a load average of 60 to 240. The build is b26ecbda unless another is named.

## The fault harness

| Run | Calls | Violations |
|---|--:|---|
| Mixed with 0.4.0, 30 minutes | 1,672,348 | 101 [failed listings of the trash](bugs/trash_list_fails_under_previous_leader.md), 1 wrong size, and 103 stalls of up to 8.4 s |
| Mixed with 0.4.0, 8 minutes, 54b46534 | 690,806 | 1 `sendfile` of 5.8 s, beside a starved server |
| `--disk-images`, 18 minutes, without saturation | 615,909 | 10 stalls of up to 7.7 s; the two longest were `sendfile` on a repeatedly paused mount |
| Only `append-flag`, with killed workers and followers, 8 minutes | 68,675 | None |

In both mixed runs, the replicas were equal before the finalization, and it completed although the leader was killed during the command. A run with a violation
skips its final `fsck`, comparison of replicas and search for leaks, so only the last run has those.

The stalls of the first run came in two bursts, from one file each on one mount, and the leader missed heartbeats in both. That mount logged no slow call, so it ran 0.4.0.
Starved CPUs are the likely cause of the stalls, but no run on idle CPUs has confirmed that.

### A size past the end

The same mount of 0.4.0 answered a `sendfile` in 83 µs with bytes up to the offset 2,864 of a file that had at most 1,056. Its own append had returned 2 ms earlier, and two `RWF_APPEND` writes of another mount
were running. Its worker had been killed 10 s before. The cause is unknown, so this release may have it too. Its mounts did not show it in the other three runs.

## Reproducers of earlier testers

| Of 166 | Result |
|--:|---|
| 147 | Passed |
| 3 | Expected that an unlink frees a file at once. They pass with `trash empty` after it. |
| 1 | Expected that a file of 60 MiB has all its objects. It passes without that assertion. |
| 4 | Their set-up was too slow. Two passed when repeated, and the other two on 54b46534. |
| 10 | Show documented limits, with the same result on 0.4.0 |
| 1 | The slower reader |

The first 151 passed again on a build between 764fefae and 86d71023, with the fix of the locks.

**The slower reader** makes calls of 32 KiB beside 1,024 queued AIO writes of 4 KiB to its file. In alternating runs it got 0.26, 0.27 and 0.31 MiB/s on that later build, against 1.20, 1.42 and 0.43 on 0.4.0.
No read took over 1.1 s.

A later series located the queue. These are the mean times of a read in ms, in three alternating runs on four CPUs of a busy machine:

| The reader | 0.5.0 | This release |
|---|--:|--:|
| Alone | 0.5 to 0.7 | 0.4 to 1.1 |
| The written range, on the writers' mount | 6.1 to 11.7 | 8.7 to 14.8 |
| A range that is not being written, there | 16.7 to 19.2 | 16.3 to 32.5 |
| Another unsealed file, there | 6.0 to 12.9 | 7.8 to 9.9 |
| The written range, on another mount | 3.0 to 4.4 | 2.6 to 5.6 |
| The written range, on the writers' mount, with 64 queued writes | 2.3 to 3.6 | 3.6 to 4.7 |

So the read waits neither for overlapping writes nor mainly in the servers, but behind the writes in their own mount. In one run, the job's statistics put that time inside the client library,
and not in the kernel's queue. Whether it is the runtime's run queue or a connection was not traced, and no fix was tried. Neither was the difference from 0.4.0 explained.

The main job as an ordinary user had no wrong byte, and its slowest write took 3.6 s. After `cargo install --locked --git` of 01ad6145, the README's commands and `stripefs demo` passed. The demo also passed as an ordinary user,
through the library, because only root could open `/dev/fuse`.

## xfstests

The group `generic/quick` of xfstests 51346b3c ran with `FSTYP=fuse` on two clusters of six servers, with `suid` and `dev` in `mount.options`. Its check of the type was changed to accept `fuse.stripefs`.
The device must be the configuration's file, since `umount` did not find a mount by its directory.

| Of 656 | Result |
|--:|---|
| 467 | Skipped, mostly for reflinks, block devices, `FIEMAP` and encryption |
| 172 | Passed. 007, 013, 014, 070, 075, 091, 112, 263, 346, 524 and 759 had a timeout of 900 s, and took 136 to 827 s. |
| 1 | 478 found that [a lock request could overtake a release](bugs/lock_request_overtakes_release.md), and passes with that fix. |
| 2 | 129 and 748 reached that timeout, and passed on 54b46534 in 313 and 321 s when the load had fallen. |
| 1 | 069 reached it too. It makes three million appends, each of them durable. |
| 6 | Documented differences: access times (003), 256 extended attributes (020), `fallocate` reserves nothing (213), file handles (477, 777) and `/proc/locks` (504) |
| 5 | 394, 460, 564, 597 and 598 raise a limit or set a sysctl, which the run did not permit. |
| 2 | 490 derives offsets from the smallest hole, which here puts one past the end of its file. The script of 556 failed with a syntax error. |

## Debian's kernels

No verdict. In a guest with Linux 6.1 and two emulated CPUs, a storage server was not ready after 120 s, in both attempts to start a cluster.
