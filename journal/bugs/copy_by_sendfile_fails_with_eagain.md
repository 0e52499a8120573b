# Copies by `sendfile` failed with `EAGAIN`

**Found by** an independent tester (a model), in the first version of [the evidence for replies](../unapplied-replies.md).

**Symptom.** 3% of Node.js's copies of a log failed beside appends and another mount's truncates. After the earlier `EINVAL`, it had used `read`.

**Cause.** No program expects `EAGAIN` between two regular files, and a server takes it for a full socket.

**Fix.** The error is `EINTR`, which programs repeat.

**Test.** `page_reads::sendfile_returns_no_zeros_during_a_remote_truncate`, which accepts no other error.
