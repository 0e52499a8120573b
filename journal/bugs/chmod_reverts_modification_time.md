# `chmod 2775` reverted the modification time of a concurrent write

**Found by.** An independent tester (a model).

**How it showed.** 27 and 38 of 200 writes left the old time.

**Cause.** The mount read the time and set it again, to start a generation.

**Fix.** The leader starts that generation, and changes no time; see [K32_later_privileges.md](K32_later_privileges.md).

**Test.** `permissions::new_set_group_id_bit_keeps_the_modification_time_of_a_concurrent_write`.

**Cost.** None.
