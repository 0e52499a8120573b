# Intact bytes of a damaged object give `EIO` in a failover

**Found by.** An independent tester (a model).

**How it showed.** Both copies of an object had been rebuilt from a source with one bad block. When its primary was killed, 35 to 81 reads
and one write of other blocks failed with `EIO` on a hard mount. They succeeded after the failover.

**Cause.** `check_object_loss` in `crates/client/src/open_file/attempt.rs` fails at the first connection error if the route is marked as
lost and its epoch is unchanged. It does not distinguish an object without copies from one whose copies lack a block. By the source, a
reset, a timeout and `NotReady` take the same path.

**Fix.** A route says whether partial copies remain. If so, the client fails only after their primary has answered `NotReady`, as it does
for bytes that it lacks. Every other error is retried as for an intact object.

**Test.** `the_intact_bytes_of_partial_copies_survive_a_reset_and_a_failover`.

**Cost.** One more field in a route.
