# A write was applied twice after its object had forgotten it

**Found by.** The project's notes had it as untested.

**Symptom.** A client's write was applied, but its reply was lost. After 16,384 other clients had written to the object, the retry was applied again, and replaced their bytes.

**Cause.** An object keeps the write IDs of 16,384 clients, and took an unknown ID for a new write.

**Fix.** A write can carry a sequence that the object had committed before its first attempt. The primary refuses it if it may have forgotten a write after that sequence. A client without an unanswered attempt then takes the current sequence; any other fails with `EIO`, and the write was applied once or never.

Asking for that sequence would cost each first write a round trip. So the 8,192 clients with the oldest writes are never forgotten, and no write needs the sequence until an object has that many.

A larger table would only move the limit, since each process has a new client ID, and the table must fit into one message.

**Test.** `a_write_is_not_repeated_after_its_object_has_forgotten_it` in `crates/system-tests/tests/system/scale.rs`. Its last assertion is the expected failure of the limit below.

**Cost.** From 8,192 writers of an object on, each client sends a write twice once in 2 s. From 16,384 on, each write scans the table.

**Second fix.** Writers from long before a write could still make it fail: a mount's next worker did not know its predecessor's sequence,
and an idle client kept an old one. The handover record now has the sequence, and a client uses one for only 2 s. The test is
`the_writers_before_a_write_do_not_make_its_repetition_fail`.

**Limit.** A write still fails if 8,192 other clients write to its object between 2 s before its first attempt and its repetition. An object
cannot tell a dead client from one that is cut off, so only a table without a bound would prevent that.

**Failed attempt: no eviction.** With an unbounded table the test's write succeeds. The table is part of the object's state, which each activation sends
whole. After clients that each wrote one byte and closed, that state had:

| Writers | Bytes |
|--:|--:|
| 16,384 | 253,785 |
| 65,536 | 1,064,599 |
| 131,072 | 2,145,691 |

It never shrinks. Calculated from those 16 bytes a writer: at 510,000 writers the command that frees the object exceeds its 8 MiB, and at a million
an activation exceeds the 16 MiB of a message's header. A shared log would then never fail over again, which is worse than one `EIO`. The change was dropped.

**Why no bounded table suffices.** Let n clients each append the same record and be cut off before any reply. Any subset of those appends may have arrived, and a truncate
then removes them from the data. Each client must repeat its append if and only if it did not arrive, and none knows that. So the service must tell 2^n subsets apart,
which takes n bits for as long as any of them may return.

| Alternative, compared on paper | What it leaves |
|---|---|
| A client that closes deletes its entry | The test would pass, since its writers close. Killed or running ones still fill the table, and each close would cost a replicated write to each object. |
| Compare the versions of the written range with the prior sequence | It decides nothing for an append, or for a range that several later writes have covered. |
| Move evicted entries to a table that is copied in pages, like the extents | Nothing, but it is a second replicated index in the engine, catch-up and restripe. It was not built. |
