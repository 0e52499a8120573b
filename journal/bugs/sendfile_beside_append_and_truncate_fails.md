# `sendfile` failed with `EINVAL` beside appends and truncates

**Found by** an independent tester (a model).

**Symptom.** 1 to 2% of the copies of a log failed while another mount emptied it.

**Cause.** An append that a truncate has overtaken raises the kernel's size past the file's end, after it has dropped the last page. A read of that page can neither wait for the appender nor give `sendfile` its zeros.

**Fix.** That read fails with `EINTR`, and a repetition succeeds. It is as frequent as before. No answer avoids the error, because the read holds the page for which the appender waits.

**Test.** `page_reads::sendfile_returns_no_zeros_during_a_remote_truncate`, which accepts no other error.

**Cost.** A program that repeats no call after `EINTR` gets an error where it fell back to `read`. [`EAGAIN` was worse](copy_by_sendfile_fails_with_eagain.md).
