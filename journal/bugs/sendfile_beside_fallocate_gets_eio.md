# `sendfile` gets `EIO` beside `fallocate` and another mount's truncate

**Found by.** The project's own stress runs.

**How it showed.** Without a fault, on overloaded CPUs, 7 of 166,293 `sendfile` calls failed beside loops of a plain `fallocate` and of another mount's `ftruncate`.
On 0.3.0, 13 of 172,402 did. The mount logged "a size change and a page read block each other".

**Cause (from the source).** A short page read waits while the kernel's size is too large, and the kernel accepts no lower size until `fallocate` has returned.
After 0.5 s the mount assumes that this call waits for the read's page. It then [fails the read](../parked-reads.md#what-remains), because `sendfile` would copy zeros.

**Fix.** The read cannot succeed: `fallocate` raises the size as soon as it gets the page. It now fails with `EINVAL`, after which `sendfile(2)` advises `read`.

**Test.** `page_reads::sendfile_returns_no_zeros_after_a_truncate_has_overtaken_an_extension` accepts no other error.
