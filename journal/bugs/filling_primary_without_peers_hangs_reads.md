# Reads of a filling file hung while its primary's links dropped large packets

**Found by.** An independent tester (a model).

**How it showed.** A read of unfilled bytes waited for the whole fault, with `health: ok`.

**Cause.** The failed fetches became a retryable error, and nothing moved the primary.

**Fix.** A primary reports a fetch or repair for a client's read that ends with a timeout. If all of the file's targets are healthy for
the leader, the backup becomes the primary.

**Test.** `the_backup_serves_the_unfilled_bytes_that_the_primary_cannot_fetch`.

**Cost.** None.
