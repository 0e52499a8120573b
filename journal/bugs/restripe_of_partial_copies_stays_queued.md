# The restripe of a file with partial copies stayed queued

**Found by.** An independent tester (a model).

**How it showed.** Both copies were rebuilt from a source with one bad block. `migrate -c 2` did not end, and a `release` waited behind it.

**Cause.** A restripe waits for a complete primary, which such a copy never becomes.

**Fix.** A requested restripe of such a file is aborted with that reason.

**Test.** `the_restripe_of_partial_copies_is_aborted`. Without the abort it failed, with one migration still queued.

**Cost.** None.

**Limit.** By the source, an automatic repack still waits, and so does the restripe of an object with a lost member.
