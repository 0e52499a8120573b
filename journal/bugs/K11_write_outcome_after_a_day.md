# A write failed with `EIO` after a partition of over a day

**Found by.** The project's own documents had it as a limit.

**Symptom.** A write whose reply was lost failed although it had been applied, if its object was replaced and freed over a day ago.

**Cause.** The metadata service kept a freed object's write IDs for a day.

**A wrong argument.** This note first said that only keeping the write IDs of every freed object forever would help, since a dead client cannot be
told from one that is cut off. But only a client whose session has expired with the file open can still ask, and the service knows those.

**Fix.** The expiry of a session records it as an absent holder of each of its open files. The records of such a file's freed objects do not expire.
The entry ends when the client returns within a day or is evicted, and with the file. It needs the finalization of version 5.

| Alternative | Why not |
|---|---|
| Keep every record until its file is deleted | Each released or repacked file would keep about 16 bytes for each writer of each object. |
| Keep the records for as long as the session's files are retained | That is a day too. |
| Keep only the objects that existed at the expiry | An append across a stripe unit's end also needs the truncates and holes of later objects. |

**Test.** `a_write_succeeds_after_a_partition_of_over_a_day`, and `a_file_has_an_absent_holder_until_that_returns_or_the_file_is_deleted`.

**Cost.** A client that crashes leaves a row for each file that it had open, and those files keep the records of their freed objects.

**Limit, by the source.** A client that returns in the last hour of its retention ends the entry just before or after it asks. A record that is due can expire in between.
