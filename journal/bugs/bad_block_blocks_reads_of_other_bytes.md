# A bad block and a down server block reads of other bytes

**Found by.** An independent tester (a model).

**Symptom.** In a 4+1 codeword, fragment 0 had a bad block at 100 KiB, and the server of fragment 1 was down. A read of 8 KiB across the end of
fragment 0 hung, although reads of both halves returned.

**Cause.** For several parts, `read_or_decode_parts` (`coding/src/reader.rs`) decodes the fragments' whole length, which
includes the bad block. `classify_failures` turns an unavailable and an unreadable fragment into `Unavailable`, and `read_parts` bisected only for
`Unreadable`.

**Fix.** A range is also bisected if a fragment has a bad block, and no more of the others have failed than the code has parities. A block that needs the
absent server still gives `Unavailable`, so its read waits and does not fail.

**Test.** `a_read_across_fragments_needs_no_other_block_while_a_server_is_down`.

**Cost.** Each attempt to read a block that needs the absent server makes about seven more rounds of requests.
