# No check noticed truncated segments

**Found by.** An independent tester (a model).

**How it showed.** With one server's segments truncated, `wait`, `fsck`, `ok-to-stop` and `server remove` approved the removal of the other
copies.

**Cause.** The check of all files only opened each segment.

**Fix.** It also compares the length with the index, and reports the live data after the end as damaged.

**Tests.** `the_check_of_all_files_finds_a_truncated_segment`.

**Cost.** One `fstat` for each segment in each check.
