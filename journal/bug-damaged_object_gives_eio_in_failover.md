# Intact bytes of a damaged object give `EIO` in a failover (open)

**Found by.** An independent tester (a model).

**How it showed.** Both copies of an object had been rebuilt from a source with one bad block. When its primary was killed, 35 to 81 reads
and one write of other blocks failed with `EIO` on a hard mount. They succeeded after the failover.

**Cause.** `check_object_loss` in `crates/client/src/open_file/attempt.rs` fails at the first connection error if the route is marked as
lost and its epoch is unchanged. It does not distinguish an object without copies from one whose copies lack a block. By the source, a
reset, a timeout and `NotReady` take the same path.

**Fix.** Not fixed.

**Test.** The expected-failure test `damaged_object_gives_eio_in_failover`.
