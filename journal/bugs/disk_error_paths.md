# Seven faults on the error paths of disks and flash

**Found by** an independent tester (a model), in the source. Only the first was seen on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `status` advised to replace a disk whose flash was only absent. | One advice for all omitted targets | It names the log, and mounting before replacing. | `flash::a_stop_fails_while_a_target_still_needs_its_flash` |
| A stop exited with 0 and left `needs-flash`, although the manual then permits removing the device. | A failed, hung or omitted target keeps its journal, which was at most logged. | The stop fails, and names those targets. | The same |
| The same after SIGTERM during a start | The flash was attached before the last call of the start, which a signal cancels. | It is attached after that call. | None: the call follows the registration too closely. |
| The journal confirmed old bytes, and the next start was refused. | It copies batches from the page cache, which loses them after a failed write-back. | The copy must match the checksum of what the log has written. That costs two more passes of CRC-32C with flash. | `a_batch_that_the_page_cache_has_lost_is_not_confirmed_from_the_journal` |
| Two torn writes lost a long label, which counts as a rollback. | Slot 0 was written first, even if slot 1 was torn. | The slot in use is written last. | `a_long_label_survives_two_torn_writes` |
| A short read outage destroyed the index. | An unreadable checksum table counted as empty or as the older copy, and a write stored that. | Two unreadable copies are an error. One is read again before it is overwritten. | `a_write_after_a_failed_read_of_checksum_tables_costs_no_other_page` |
| One start failed on an intact disk, which was then rebuilt. | Its first flush reported a failed write-back of the last process. | Recovery repeats that flush, and then reads the disk as before. | `a_write_back_error_of_the_last_process_does_not_keep_the_target_from_opening` |

A check of the write-back error with `sync_file_range` was rejected on paper for the journal's copy: it would take the error from a concurrent destage, which would then count as successful.
