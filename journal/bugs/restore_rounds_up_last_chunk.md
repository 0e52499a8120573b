# `restore_rounds_up_last_chunk`

**Found by.** An independent tester (a model).

**How it showed.** After a metadata restore, `st_blocks` and quotas were up to 16 MiB too large for each sparse file that was released
since the backup, and writes got `EDQUOT`.

**Cause.** `describe_copy` counted each chunk without holes as a whole chunk, also a short last one.

**Fix.** Each run of chunks is clipped to the size of the copy.

**Test.** `the_holes_of_a_released_file_are_not_charged`

**Cost.** None.
