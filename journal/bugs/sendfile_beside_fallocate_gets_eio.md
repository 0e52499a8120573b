# `sendfile` gets `EIO` beside `fallocate` and another mount's truncate (open)

**Found by.** The project's own stress runs.

**How it showed.** Without a fault, on overloaded CPUs, 7 of 166,293 `sendfile` calls failed beside loops of a plain `fallocate` and of another mount's `ftruncate`.
On 0.3.0, 13 of 172,402 did. The mount logged "a size change and a page read block each other".

**Cause (from the source).** A short page read waits while the kernel's size is too large, and the kernel accepts no lower size until `fallocate` has returned.
After 0.5 s the mount assumes that this call waits for the read's page. It then [fails the read](../parked-reads.md#what-remains), because `sendfile` would copy zeros.

**Fix.** Not attempted. Both [recent changes to these waits](sendfile_after_racing_truncate_returns_zeros.md) caused hangs or stalls.

**Test.** The expected-failure test `sendfile_beside_fallocate_gets_eio`.
