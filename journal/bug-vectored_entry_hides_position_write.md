# A vectored ring entry hides a write at the file position (open)

**Found by.** An independent tester (a model).

**How it showed.** One submission had a record at the offset -1, and then a `WRITEV` of a header at the offset 0. The next `write` overwrote
the record in 10 of 10 files, and no call failed.

**Cause.** A regression of 360d751a. `may_contain_offset` in `crates/fuse/src/inspection/ring.rs` lets a vectored entry match every request
at a higher offset. `select_entry` ranks both entries equally and takes the later one, so the offset counts as explicit, and the position
does not advance. By the source, a read at -1 before a `READV` is affected too.

**Fix.** Not fixed.

**Test.** The expected-failure test `vectored_entry_hides_position_write`.
