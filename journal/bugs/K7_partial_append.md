# An append across a stripe unit's end was visible in part

**Found by.** The project's own documents had it as a limit.

**Symptom.** A read or `stat` ended at the unit's end, in the middle of the record. If the appender died, the rest appeared only with the next append or restripe.

**Cause.** One object stores the whole record, but its overflow counts only once a client has copied it to the objects that own it.

**Fix.** A size query that finds an uncopied overflow waits for the copy, and returns that record's end, so further appends cannot starve it. A read that finds nothing at a unit's start is repeated if the size has passed it, or if the previous piece may have been read later. The leader leaves such sizes to the clients.

That wait first ended after 1 s, so the record of a stalled or dead appender stayed partial. Now it has no limit, and after 1 s the reader sends `CompleteAppend`: the leader copies the overflow as the next appender would.
The leader also cancels a seal that would end within a record, since readers take a sealed size for exact. Both need cluster version 5, and a file that version 4 has sealed within a record stays so until its next write or seal.

The leader's copy had been rejected on paper, because it needs a metadata majority and a writable object. That reasoning assumed that the reader then returns the partial size. It waits instead. These designs were not built:

| Design | Why it fails |
|---|---|
| Readers wait, and nobody copies | One dead mount would hang `stat` until the next append. |
| Readers take the overflow from its origin | A positional write at the size that they report ends the copy. Bytes that a reader has seen would turn into zeros. |
| Readers copy the overflow | They have no capability to write. |
| The first part stays hidden until the copy has ended | The copy raises other objects' sizes, which makes the hidden part a visible hole. |

**Test.** `reads_and_sizes_end_with_a_whole_record`, `a_reader_sees_a_stalled_append_wholly`, `the_seal_after_a_dead_appender_has_its_whole_record` and
`a_reader_without_the_leader_gets_no_size_within_a_stalled_append` in `crates/system-tests/tests/system/append.rs`.

**Cost.** `stat` and a read at the end of the file wait for a running append across a unit's end, and the first one after a dead appender takes 1 s. They wait longer while the leader cannot copy.
An `archive` that meets such a record fails once, as it does beside any write.

**A regression, fixed.** An independent tester (a model) corrupted both copies of a dead appender's overflow. Each size query then failed, and so did each lookup: the file could not be opened, truncated or removed,
which 0.4.0 allowed. That loss now counts like a lost object, so `stat` is inexact and only reads after the copied part fail. The test is `a_file_with_a_corrupt_overflow_can_be_opened_read_and_truncated`.
Such a file is not sealed until it is truncated: the leader cancels its seal about every 6 s.

## Open: a write past the record

A write or an extension past the record raises the size over the uncopied part, which then reads as a hole. If the appender dies, the hole stays.
Neither that writer's object nor the hole's knows of the record. A program that takes its offset from the size is not affected, since that query waits for the copy.
`a_write_past_a_stalled_append_leaves_no_hole_in_it` shows it, and `a_truncate_within_a_stalled_append_leaves_no_hole_in_it` shows the same for a new size within the record. The script of the attempt below no longer does, probably because its wait for the first byte now outlasts the copy.

**Attempt.** In commit a72cc364, `STRIPEFS_WRITE_ORDER=complete-append` makes each write past the size that its client knows first query all objects, and copy any overflow.
A mount that wrote past the record of a cut-off appender then read all 786,432 bytes, instead of 589,823. But nearly every write of a checkpoint extends the file: `drain-small` fell from 255, 299 and 317 MiB/s to 186, 219 and 184
([set-up](K8_calls_interleave.md#attempt-for-one-request)). By the source, an append that is stored between the query and the write still gets the hole. It was reverted.

**Evidence from the source of Linux 7.3-rc7.** A buffered write on ext4 is visible in part too. `generic_perform_write` copies one folio at a time, `ext4_da_do_write_end` (`fs/ext4/inode.c`) raises `i_size` after each,
and neither `read` nor `stat` takes the inode lock. There the state lasts only while the writer stalls, as in a page fault.
