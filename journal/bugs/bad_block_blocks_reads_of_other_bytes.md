# A bad block and a down server block reads of other bytes (open)

**Found by.** An independent tester (a model).

**Symptom.** In a 4+1 codeword, fragment 0 had a bad block at 100 KiB, and the server of fragment 1 was down. A read of 8 KiB across the end of
fragment 0 hung, although reads of both halves returned.

**Cause,** as read from the source. For several parts, `read_or_decode_parts` (`coding/src/reader.rs`) decodes the fragments' whole length, which
includes the bad block. `classify_failures` turns an unavailable and an unreadable fragment into `Unavailable`, and `read_parts` bisects only for
`Unreadable`.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `bad_block_blocks_reads_of_other_bytes`.
