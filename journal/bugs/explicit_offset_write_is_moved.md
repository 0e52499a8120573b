# A write with an explicit offset was moved

**Found by.** An independent tester (a model).

**How it showed.** After an `io_uring` write at the offset -1, an overwrite of that record by another ring, Linux AIO or `splice` landed behind it.

**Cause.** A completed entry stays in its slot, and the mount took the first entry that matched.

**Fix.** Each handle remembers the sequence numbers of the entries that it has matched, also across workers. An entry whose request was served matches no other. If new entries of both kinds match, the write is refused. A completed `RWF_APPEND` entry no longer matches a write of another length, nor one whose thread is not blocked.

**Test.** `ring::completed_entry_moves_no_write_with_an_explicit_offset`. `ring::batch_of_writes_at_the_position_keeps_its_order` guards linked entries.

**Cost.** None.
