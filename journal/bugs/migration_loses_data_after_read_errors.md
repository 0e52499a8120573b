# A migration deleted the sources that it could not read

**Found by.** An independent tester (a model).

**How it showed.** Two disks failed their reads for 3 s during a `migrate` of a 4+1 file. The migration finished, and half of the file gave
`EIO` for good. A drain did the same, and ended with `safe to destroy`.

**Cause.** A failed read counted as a missing fragment. After two attempts the object counted as synced with lost ranges, the sync ended,
and the swap dropped the intact sources.

**Fix.** A read now tells an unreadable fragment from an absent one. If any failure of a fragment is of the first kind, the location reports
the ranges but does not count the object as synced. So no sync ends, and every command that drops a source (the end of a sync, a swap, a
revert) needs an ended one. The leader retries every 5 s, and a migration without progress aborts after 60 s.

A codeword whose fragments are damaged at different offsets is decoded by bisection down to single blocks, for reads and for syncs.

**Tests.** `a_migration_keeps_the_sources_that_it_could_not_read` and `a_rebuild_does_not_end_while_another_shard_is_unreadable`. Before the
fix, the simulator lost fragments in 5 of 150 seeds of the new `--fault read-errors`, and the harness's new `fail-storage-reads` left a file
with `EIO`.

**Cost.** A file with a codeword that is corrupt beyond its parity stays degraded, and cannot be drained, until those bytes are overwritten
or the file is deleted.
