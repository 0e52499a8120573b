# A delayed append fills a hole that another client has read

**Found by.** An independent tester (a model).

**Symptom.** A file had 10 bytes, and `append_data_at(10)` was delayed by 0.4 s. Another client wrote at 1 MiB, and read zeros at offset 10. The append then returned true, and its record
replaced the zeros. No order of the calls explains that. No written byte is lost. By the source, a plain append does the same.

**Cause.** The appender compares the offset with a size from before it sends the record. Afterwards only the primary of that stripe unit compares it, and that knows no other object's size.

**Open.** `a_delayed_append_does_not_fill_a_hole_that_was_read` in `crates/system-tests/tests/system/append.rs` shows it.

**Attempt.** A write first extended the objects of the units between its client's known size and its own unit, which makes them refuse the append. That must happen unit by unit in ascending order, since each
extension passes the earlier units too. The test then passed, but each rank of a checkpoint fills the units of all others. With four strided writes of one unit by each rank, in virtual time:

| Ranks | Mutations before | After | Time before | After |
|--:|--:|--:|--:|--:|
| 1 | 4 | 4 | 16 ms | 16 ms |
| 4 | 16 | 58 | 16 ms | 52 ms |
| 16 | 64 | 904 | 16 ms | 196 ms |
| 64 | 256 | 14,368 | 16 ms | 772 ms |

The work grows with the square of the ranks, and with the length of a sparse file's gaps. A failed write would also change the size. It was reverted.

These designs were not built:

| Design | Assessment |
|---|---|
| The appender queries the size afterwards | It cannot tell whether the extension or its record came first, and no error can withdraw the record. |
| A reader of a hole extends its object | Readers have no capability to write, and the read would need a writable object. |
| A read carries the size that its client knows, and the primary refuses appends below it | It appears sound, and is the next to try. It needs new variants of `Read` and `MapObject`, and such a read must wait for uncommitted appends. That size is only in the primary's memory, so an appender must also query the size again after a failover. |
