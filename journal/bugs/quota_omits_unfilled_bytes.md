# Data that was written during a fill was missing from `st_blocks` and quotas

**Found by.** Two independent testers (models). The second reproducer was `append_during_restore_escapes_quota`.

**How it showed.** A file reached 120 MiB under a quota of 64 MiB during its restripe, and 190 MiB under 110 MiB during its restore.

**Cause.** A backed file reported the greater of its objects' and its backing's bytes, although new writes add to the backing's.

**Fix.** Each replica also counts its bytes past the backing's end, and the file adds those to the backing's.

**Test.** `writes_during_a_fill_add_to_the_unfilled_bytes`.

**Cost.** A replica's row has one more field.

**Tried and replaced.** Adding all written bytes, up to the size. A reviewer (a model) showed that overwrites of a sparse file then
counted twice, and gave other files `EDQUOT` (`sparse_overwrite_during_fill_gets_edquot`).

**Fixed later.** Writes into the holes of a sparse file were charged only as the fill proceeded. Telling them from overwrites needs a map of the backing,
which the objects now store as [unfilled extents](../unfilled-extents.md). Two earlier attempts follow.

**Tried and rejected.** The primary recorded the written ranges, and compared them with the source's map at each `stat` and `Configure`.
By a review of its source, a silent source then delayed each of those, and so each failover, by a timeout of 200 ms, after which the count
still omitted the writes. It also kept filled objects loaded. That is too much risk for an undercharge that ends with the fill.

**Tried and rejected.** A `stat` of an unsealed, backed file counted its holes from the objects' maps, as `SEEK_HOLE` does. The case passed,
but one `stat` of a file of 64 GiB with 5 MiB of data took 8.4 s on a loaded machine, with a request for each stripe unit. Larger requests
would still grow with the file's data, and make `stat` wait for the tier. Quotas and seals would need the same maps on the leader.
