# A vectored ring entry hides a write at the file position

**Found by.** An independent tester (a model).

**How it showed.** One submission had a record at the offset -1, and then a `WRITEV` of a header at the offset 0. The next `write` overwrote
the record in 10 of 10 files, and no call failed.

**Cause.** A regression of 360d751a, which let a vectored entry match every request at a higher offset. `select_entry` ranked both entries
equally and took the later one, so the offset counted as explicit, and the position did not advance. Reads had the same fault, and a
vectored entry at the offset -1 hid an explicit one.

**Fix.** An entry whose buffers end before the request never shows that an offset is explicit. At the offset -1, it has the lowest rank.

**Test.** `ring::vectored_entry_hides_no_request_past_its_buffers`.

**Cost.** The inspection of a read also reads the arrays of the vectored entries at lower offsets.
