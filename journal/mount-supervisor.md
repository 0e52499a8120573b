# Replacing a mount's worker

**Conclusion.** A supervisor keeps `/dev/fuse` and a memory file. The worker records its handles, locks and the IDs of its
changes there, and the next worker repeats each resent request under the recorded IDs. On kernels that can resend, an
upgrade is a kill, so the crash path is the one that runs. [docs/operator/mount.md](../docs/operator/mount.md) has the design.

**Problem.** Any restart of a mount ended every job on its node with `ENOTCONN`. The kernel can resend the requests of a
dead worker, but a resent append was then applied twice.

## Choices

These alternatives were rejected on paper, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| IDs of resent changes | Recorded before each attempt | Derived from the request's number: the object of an append or of a piece before a restripe cannot be derived |
| Layouts of recovered handles | An empty layout of generation 0, which the first call replaces | Fetching all of them first: the takeover would wait for the metadata service |
| Positional writes | Deduplicated like appends | Repeating them: a repetition can undo another mount's later write |
| Lock waits without resending | Stored, and fed to the next worker through the socket that repeats `INIT` | Failing them: every upgrade would break a waiting job |

## Wrong guesses

- **"The kernel resends whatever a killed worker has not answered."** `fuse_dev_do_read` fails a request with `EIO` if the copy
  to the worker's buffer fails, and a fatal signal ends the page fault in that copy. A new worker's buffers are untouched.
  200 kills in the first 6 ms of a worker failed 23 writes of 1 MiB. The buffers are now populated first, and the supervisor
  stops a worker before it kills it.
- **"The old page leases can expire."** Every replacement then stalled the writers of all mounts for 3.4 to 3.8 s. The
  next worker now releases them.
- **"They can be released once the kernel's size is current."** A resent truncate waits for those leases, and the size for the
  truncate. The release now waits only for what a recall waits for. A dirty page under a running truncate still blocks it.
- **"A notification thread without the request device cannot keep a dead mount open."** Its own descriptor does. The kernel
  fails the read that holds the page, but the reader can lock the page again first. Only an abort of the connection ends that.

The cost of the records on the write path, two updates of shared memory for each piece, was not measured by itself.

## State that died with the worker

The fault harness once [lost an append](fault-audit.md#a-lost-append). The mount inspects a write for `RWF_APPEND` only at a size that an
append may have read, and a new worker retired those sizes after its first update, without the inode lock. That is right after an
`open`, and wrong for an inherited descriptor. An append that had read the older size then overwrote another mount's.

The first guess, a resent asynchronous append, was too narrow: any append will do, and it need not have been sent. Its remedy (97539a4) inspected
every write to an inherited file. Without it, 2,061 replacements under contended appends lost nothing. The directed test in
`inherited_files.rs` lost the append in 3 of 3 runs. It holds the append between the size and its request, on a buffer whose page is on a paused mount.

| State of an inode | Without it | Seen | Now |
|---|---|---|---|
| Append offsets | The lost append; `EAGAIN` for an uninspectable caller's overwrite | The first | Recorded, and retired only under the inode lock |
| Continuation of a long append | The kernel resends an asynchronous append's requests in hash order | 6 discontinuities in 86 replacements | Recorded |
| Whether it has had locks | `close` of a second descriptor kept the `fcntl` locks | 6 of 6 runs | Assumed |
| Position after an `io_uring` write | `EOPNOTSUPP`, or the next write overwrites the last | The error, in 5 of 6 runs of 20 kills | Recorded |
| A reply that the kernel has not applied; a probe before a truncate | A stale or inflated size | No | The update is repeated under the inode lock |
| A refresh that waits for a page | Zeros after the old size, until the new worker's first invalidation reaches that page | No | Unchanged |
| Permissions, pages, the size before a shrink, the creator | | | Already fetched again, or assumed at their worst |

The same reading found three races that need no kill. None appeared in a run.

- Any write retired the offsets, although an asynchronous overwrite does not hold the inode lock.
- The first request of a long asynchronous append retired the offsets of the later ones.
- `fuse_direct_IO` reads the size again, and a raise between the two reads lets an AIO append return before its request is read, so
  its flag is lost. The size now rises under the inode lock. That cannot wait for an overwrite, so in a file with such appends a write
  at the old size whose caller has returned is refused. A file's first such append keeps that window of a few instructions beside an overwrite or an inflation.

It also found why contended appends were rare in the stress runs: each waited 100 ms for the inode lock that it held itself. Four
threads on two mounts made 22 to 24 appends a second, and 370 to 420 without that wait.

With these fixes, the harness found no violation in four runs with 159 kills of workers.
