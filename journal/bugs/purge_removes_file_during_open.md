# A purge removed a file that was being opened

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `echo record >> FILE` during a purge succeeded on a file without a name, in about 1% of the appends. `touch` likewise succeeded on a purged file.

**Cause.** The fence made an open wait, and its repetition by file ID then opened the orphan. An open whose lookup had preceded the fence did the same.

**Fix.** The purge marks its orphans, and an open, a change of attributes or a restore of one fails with `ESTALE`, after which the kernel resolves the name again.
The fence follows the recall of the leases, so an earlier open keeps its file. [policies.md](../policies.md#evidence-that-was-never-recorded) has the options.

**Test.** `a_purge_spares_a_file_that_is_opened_after_the_scan`, `a_call_whose_lookup_has_preceded_a_purge_finds_a_stale_handle`.

**Cost.** The mark needs version 6, so purges wait for the finalization.
