# Testing on Debian's kernels

**Problem.** All tests ran on one build of Linux 7.3, although users run 6.1 and 6.12, whose FUSE differs in `sendfile`, `io_uring` and `close`.

**Choice.** `tests/kernels/run` boots Debian's kernel packages in QEMU's software emulation, with the host's `/usr` shared read-only. That needs no KVM and no image, and runs the test binary as it was built.
It keeps package lists of its own, so it can fetch other suites' kernels without changing the machine's sources.

**What it costs.** On four cores of a busy machine, a cluster took about 10 s to start, and 27 tests took 14 minutes. That is too slow for CI. Each module now runs separately, because the first run was
stopped before the test binary had printed any failure's output. The guest has no random addresses, so that QEMU can reuse translated code. That guess was not measured alone, and 8 tests still took 197 s.

**What it found.** Four tests fail on both 6.1 and 6.12; [kernels.md](../docs/user/kernels.md#test-results) lists them. A fifth required `EOPNOTSUPP` for a long `io_uring` write at the file position, which 6.12 performs correctly.
It now also accepts the whole write with the right position.

For the `EAGAIN` of an asynchronous append, the mount could treat a sleeping worker of `io_uring` as blocked in its write. That was not built. An idle worker sleeps in the same state, so a completed entry's append flag
could move a later write to the end of the file, which is worse than an error.

**The units.** `packaging/check-units` ran in such a guest under systemd, up to its last step, whose purge the shared `policy-rc.d` kept from stopping the units. It had not been updated for root squash, and failed at its first write.
