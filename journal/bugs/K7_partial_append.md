# An append across a stripe unit's end was visible in part

**Found by.** The project's own documents had it as a limit.

**Symptom.** A read or `stat` ended at the unit's end, in the middle of the record. If the appender dies, the rest appears only with the next append or restripe.

**Cause.** One object stores the whole record, but its overflow counts only once a client has copied it to the objects that own it.

**Fix.** For a healthy appender. A size query that finds an uncopied overflow waits for the copy, and returns that record's end, so further appends cannot starve it. A read that finds nothing at a unit's start is repeated if the size has passed it, or if the previous piece may have been read later. The leader leaves such sizes to the clients.

The wait ends after 1 s, so the record of a stalled or dead appender is still partial. A concurrent write past the record also shows its uncopied part as a hole. These designs for the rest were worked through and not built:

| Design | Why it fails |
|---|---|
| Readers wait without a limit | One dead mount would hang `stat` until the next append. |
| Readers take the overflow from its origin | A positional write at the size that they report ends the copy. Bytes that a reader has seen would turn into zeros. |
| Readers copy the overflow | They have no capability to write. |
| The leader copies it for them | It cannot write without a majority or a spare failure domain, while reads must continue. A program may then write at the partial size, and a later `stat` would put the rest of the dead record behind that write. |
| The first part stays hidden until the copy has ended | The copy raises other objects' sizes, which makes the hidden part a visible hole. |

**Test.** `reads_and_sizes_end_with_a_whole_record` in `crates/system-tests/tests/system/append.rs`. The case `stalled_append_is_visible_in_part` shows the rest.

**Cost.** `stat` and a read at the end of the file wait for a running append across a unit's end. After a dead appender, each client's first such call takes 1 s until the file is sealed.

**Evidence from the source of Linux 7.3-rc7.** A buffered write on ext4 is visible in part too. `generic_perform_write` copies one folio at a time, `ext4_da_do_write_end` (`fs/ext4/inode.c`) raises `i_size` after each,
and neither `read` nor `stat` takes the inode lock. There the state lasts only while the writer stalls, as in a page fault.
