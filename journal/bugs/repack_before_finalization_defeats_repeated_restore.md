# Before the finalization of version 5, a repack deleted what a repeated restore needed

**Found by.** An independent tester (a model), on real processes.

**Symptom.** In an unfinalized cluster, `migrate --repack` of an `outdated` file deleted its old shards, and the repeated restore lacked 16 MiB of synced data.

**Cause.** The retention of such shards was behind the gate of version 5, but the repack was not.

**Fix.** Older data now rises to version 5 before its leader serves a request, and the retention applies from version 5 on. The gate of version 6 guards only its end,
`fsck --repair --discard-retained`.

**Test.** `no_file_of_version_4_counts_as_unread_since_before_the_upgrade` shows the rise, and `only_an_explicit_flag_gives_up_what_a_repetition_needs` the retention.
