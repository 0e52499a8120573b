# A restripe took the headroom

**Found by.** An independent tester (a model).

**How it showed.** `migrate -S 128K` left 91 MiB of a headroom of 193 MiB, and a lost server was then not rebuilt.

**Cause.** The plan compared only the bytes that entered another pool with the limit. It assumed that the old layout returns as
much as the new one takes.

**Fix.** Each plan lists what it stores and what it releases. One function compares the difference with each pool's spare bytes,
for restripes, moves and restores, and again under the lock that publishes the reservation. A fill of a file without a pool avoids
the pools that lack space.

**Test.** `a_restripe_needs_spare_bytes_only_for_what_it_adds`.

**Cost.** A conversion that grows aborts in a full pool.
