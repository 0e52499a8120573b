# An `io_uring` append overwrote another mount's appends

**Found by.** An independent tester (a model).

**How it showed.** Half of the records were lost if a vectored write of the header reused the slot of the append.

**Cause.** A vectored entry matched every request at or after its offset, so the mount took its flags for those of the append.

**Fix.** The mount reads the lengths of its buffers, and takes an entry that ends before the request for [no proof of anything](reused_iovec_write_is_appended.md). The request is then stored only where it overwrites nothing, and otherwise fails with `EAGAIN`.

**Test.** `ring::append_is_not_taken_for_a_vectored_write_at_a_lower_offset`.

**Cost.** An inspection reads the caller's memory for each vectored entry of the file at a lower offset.
