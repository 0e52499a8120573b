# One lost S3 reply stops all deletions of archive copies (open)

**Found by.** An independent tester (a model).

**Symptom.** The service never answered one `DeleteObjects` request. For the 60 s that were observed, no later copy was deleted, and no file with a
dirty copy freed its space. `status` said `health: ok`.

**Cause,** as read from the source. Both loops of `controller/src/archive/collection.rs` await a whole batch before the next, and a deletion has an
upload's timeout of at least 300 s (`archive/src/tier/store.rs`).

**Open:** no fix attempted yet.

**Test.** The expected-failure test `lost_s3_reply_stops_all_deletions`.
