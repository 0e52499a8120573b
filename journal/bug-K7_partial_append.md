# An append across a stripe unit's end is visible in part

**Found by.** The project's own documents had it as a limit.

**Symptom.** A reader sees the record up to the unit's end. If the appender dies, the rest appears only with the next append or restripe.

**Cause.** One object stores the whole record, but its overflow counts only once a client has copied it to the objects that own it.

**Fix.** None. These designs were worked through, and none was built:

| Design | Why it fails |
|---|---|
| Readers take the overflow from its origin | A positional write past the record ends the copy without asking the origin. Bytes that a reader has seen would turn into zeros, unless each extending write first asked all objects. |
| Readers copy the overflow | They have no capability to write, and a sealed file takes no write. |
| Readers wait for the copy | That hides a live appender's steps, but not a dead one's record. |
| The first part stays hidden until the copy has ended | The copy raises other objects' sizes, which makes the hidden part a visible hole. |

A fix needs both: readers that wait, and a controller that copies the overflow of a dead appender before it seals the file.

**Test.** `the_next_appender_finishes_the_record_of_a_dead_client` in `crates/client/tests/system/append.rs` shows the partial record.

**Cost.** None.
