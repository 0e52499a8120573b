# A fix of `sendfile` made appends and page reads wait for each other

**Found by.** An independent tester (a model).

**How it showed.** A mount appended to a file and read its pages while another repeated `ftruncate`. Its calls still waited 15 s after the last truncate.

**Cause (from the source).** The [attempted fix](sendfile_after_racing_truncate_returns_zeros.md) parked a short read until the next update, whose raise of the size waited for that page.

**Fix.** That change is reverted. No release had it.

**Test.** Only the tester's script.

**Cost.** The two bugs that it had fixed are open.
