# One lost S3 reply stops all deletions of archive copies

**Found by.** An independent tester (a model).

**Symptom.** The service never answered one `DeleteObjects` request. For the 60 s that were observed, no later copy was deleted, and no file with a
dirty copy freed its space. `status` said `health: ok`.

**Cause.** Both loops of `controller/src/archive/collection.rs` await a whole batch before the next, and a deletion has an
upload's timeout of at least 300 s (`archive/src/tier/store.rs`).

**Fix.** The S3 client [repeats a silent request](../tier-repetitions.md) after 2 s, so the batch ends.

**Test.** `a_request_whose_reply_is_lost_or_stops_is_repeated`.

**What remains.** The loops still await their batches. A copy whose every request hangs delays the others by the timeout.
