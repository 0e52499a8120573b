# A rename into a tree ignored the bytes of its open files

**Found by.** An independent tester (a model).

**Symptom.** A tree held 50 MiB under a limit of 32 MiB, with no write in flight.

**Cause.** The limit was compared with the recorded usage, which lacks the writes since each open file's last measurement.

**Fix.** If those writes can decide the result, the leader first measures the open files. That includes `chown`, `chgrp` and both directions of
`RENAME_EXCHANGE`.

**Test.** `a_rename_counts_the_open_files_of_its_destination` in `crates/stripefs/tests/mount/quota.rs`.

**Cost.** Near a limit, such a call queries the servers of the open files and needs one more commit.
