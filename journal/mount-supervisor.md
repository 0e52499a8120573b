# Replacing a mount's worker

**Conclusion.** A supervisor keeps `/dev/fuse` and a memory file. The worker records its handles, locks and the IDs of its
changes there, and the next worker repeats each resent request under the recorded IDs. On kernels that can resend, an
upgrade is a kill, so the crash path is the one that runs. [docs/mount.md](../docs/mount.md) has the design.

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
