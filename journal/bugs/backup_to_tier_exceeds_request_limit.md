# Backups failed with large rows

**Found by.** An independent tester (a model).

**How it showed.** `metadata backup tier` failed with a request of 28 MB, and `status` reported no failing periodic backup.

**Cause.** The size of a page was checked only between scans of up to 1,024 rows.

**Fix.** It is checked for each row. `status` has `METADATA_BACKUP_FAILED`.

**Test.** `large_rows_after_small_ones_overfill_a_page_by_one_row_at_most`,
`the_leader_keeps_a_bounded_number_of_backups_without_keys_in_an_s3_tier`.

**Cost.** None.
