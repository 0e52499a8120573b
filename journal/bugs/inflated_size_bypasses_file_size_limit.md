# `fallocate` ignored `RLIMIT_FSIZE` at an inflated size

**Found by** an independent tester (a model).

**Symptom.** A process with a limit of 1 MiB extended a file to 10 MiB while two threads had it open.

**Cause.** The kernel checks the limit only for an end past its cached size, and before any request.

**Fix.** If the size has been inflated, the mount reads the limit from `/proc`, sends `SIGXFSZ` and answers `EFBIG`. It cannot do so for a caller outside its PID namespace.

**Test.** `late_replies::allocation_respects_the_file_size_limit_if_the_size_is_inflated`.

**Cost.** One read of `/proc` for each such `fallocate`.
