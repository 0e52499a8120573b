# Data that was written during a fill was missing from `st_blocks` and quotas

**Found by.** Two independent testers (models). The second reproducer was `append_during_restore_escapes_quota`.

**How it showed.** A file reached 120 MiB under a quota of 64 MiB during its restripe, and 190 MiB under 110 MiB during its restore.

**Cause.** A backed file reported the greater of its objects' and its backing's bytes, although new writes add to the backing's.

**Fix.** Each replica also counts the bytes that are not from fills. The file reports the backing's bytes plus those, up to its size.

**Test.** `writes_during_a_fill_add_to_the_unfilled_bytes`.

**Cost.** Until the fill ends, overwritten bytes of a sparse file count twice, as they are stored. Telling them from writes into holes
would need a map of the backing.
