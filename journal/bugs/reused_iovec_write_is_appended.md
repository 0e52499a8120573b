# Parts of a vectored `io_uring` write were appended

**Found by.** An independent tester (a model).

**How it showed.** A tenth of the files were 1 MiB short, if the program changed its `iovec` array after the submission.

**Cause.** The mount excluded a vectored entry by the lengths in that array, so only a completed append matched the later requests.

**Fix.** Such an entry stays a candidate, but never identifies the request. That is then stored at its offset if it overwrites nothing.

**Test.** `ring::vectored_write_whose_array_is_reused_is_not_taken_for_a_completed_append`.

**Cost.** A ring append can get `EAGAIN` beside another mount's appends, if its ring has a vectored write of the file.
