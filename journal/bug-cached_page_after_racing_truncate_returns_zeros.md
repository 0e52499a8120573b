# A cached last page shows zeros after an extension has raced with a truncate (open)

**Found by.** An independent tester (a model).

**How it showed.** As in [the bug of short reads](bug-sendfile_after_racing_truncate_returns_zeros.md), but a second thread repeated `sendfile`. 181 of 467 rounds were wrong.

**Cause (from the source).** That thread caches the last page at the truncated size. The extension's reply then raises the kernel's size, and drops only the written pages.

**Fix.** Not attempted, for lack of time. The mount could drop the last page before that reply, once short reads wait.

**Test.** `sendfile_after_racing_truncate_returns_zeros` has the same trigger and symptom, without the second thread.
