# A cached last page shows zeros after an extension has raced with a truncate

**Found by.** An independent tester (a model).

**How it showed.** As in [the bug of short reads](sendfile_after_racing_truncate_returns_zeros.md), but a second thread repeated `sendfile`. 181 of 467 rounds were wrong.

**Cause (from the source).** That thread caches the last page at the truncated size. The extension's reply then raises the kernel's size, and drops only the written pages.

**Failed attempt.** The mount dropped the pages from the truncate's size on before that reply, and the tester's script had no difference in 313 rounds.
That needs short reads to wait, which [stalled other calls](sendfile_after_racing_truncate_returns_zeros.md), so it was not merged.

**Fix.** The [fix of short reads](sendfile_after_racing_truncate_returns_zeros.md) drops that page. Half of its test's files have the second thread.
