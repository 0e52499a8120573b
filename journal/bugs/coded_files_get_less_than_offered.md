# Coded files of one stripe get less space than `df` offers (open)

**Found by** the project's own tests.

**Symptom.** Six files of one stripe fill 16 targets of 8 MiB together. With one of 37 values of `STRIPEFS_PLACEMENT_SEED` (8, at the time), `large_files_get_the_space_that_is_offered`
got `ENOSPC` at 88 to 89% of the offer.

**Probable cause.** Each file has one group, placed while the pool is empty, and the six groups cover the targets unevenly. The offer assumes that codewords reach every target.

**Tried, and not kept.** Each large file got groups on all targets, whatever its stripe count. That seed then passed; no other was run. But the stripe count would no longer bound a
file's shards, so each large file would pay for creations and sweeps on every target, and be degraded by every failure. Further groups only for a file whose own are full would avoid
that, and were not built.

**Workaround.** Use a higher stripe count.
