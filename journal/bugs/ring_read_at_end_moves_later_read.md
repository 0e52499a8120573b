# An `io_uring` read at the end of a file moved a later read

**Found by.** An independent tester (a model).

**How it showed.** After such a read at the offset -1, `sendfile` with `O_DIRECT` found a false end of file, and a ring read at an explicit offset got `EOPNOTSUPP`.

**Cause.** The kernel answers that read itself, so its entry looked pending.

**Fix.** A read at an old position is explicit if its thread is in `sendfile` or `splice`. Among the reads of one ring, the latest decides.

**Test.** `ring::read_at_the_end_of_the_file_affects_no_later_read`.

**Cost.** None.
