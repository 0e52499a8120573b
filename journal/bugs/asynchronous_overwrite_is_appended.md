# An asynchronous overwrite was appended

**Found by.** An independent tester (a model).

**How it showed.** An overwrite at the end of an earlier append kept the old bytes and extended the file, if the next call of its thread was an append.

**Cause.** The mount reads the flags of a write from its thread if the offset can belong to an append. The end of the latest append stayed such an offset after the file had grown, and the thread of an asynchronous overwrite is in its next call.

**Fix.** That offset is retired like an old size: by the next extending write, or by a call of the mount that takes the inode lock.

**Test.** `append_flag::asynchronous_overwrite_is_not_taken_for_the_append_that_follows_it`.

**Cost.** One such call after an append during which another mount has extended the file.
