# `repeated_restore_uses_old_failure_domains`

**Found by.** An independent tester (a model).

**How it showed.** After [a change of failure domains](restore_uses_old_failure_domains.md), a restore listed a lost file as `damaged`.
Its repetition listed it as `deleted`, and exited with 0.

**Cause.** The restored cluster overwrote the domains on the disks with those of the backup's records.

**Fix.** If the disks separate servers that have the same domain in the backup, the restore gives the absent ones a numeric suffix.

**Test.** `lost_servers_that_no_longer_share_a_failure_domain_count_as_two`

**Cost.** Such a removed server shows a domain like `rack-1.0`.
