# `restore_uses_old_failure_domains`

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, several faults: if two lost servers shared a failure domain at the backup but no longer do, the restore exits with 0 and reports lost files as `deleted`

Sequence: backup; s0 gets another `server.failure_domain`; files move onto s0 and s1; both are lost with the metadata; `--lost s0,s1`.
5 to 10 of 40 files are `deleted`, and the exit status is 0. With a backup from after the change, none is `deleted`, and the status is 3.

Promise: O3 (exit status 3 for damaged files or several lost domains), O2.
Frequency: 3 of 3; the control passes. 7b16ad1 has it too.

Cause (from the source): controller-state/src/restore/membership.rs:206 counts the domains of absent servers from their records in the backup.
The `MembershipSummary` on the disks has no domains, so `can_hide_objects` is false.

Elsewhere: `earlier_losses` in the same function uses the same records.

**Fix.** The summary on each disk has the servers' domains. Two lost servers count as one domain only if both it and the backup say so.

**Test.** `lost_servers_that_no_longer_share_a_failure_domain_count_as_two`

**Cost.** Up to 2 bytes for each server in heartbeat replies and disk labels. The label has room for the domains of 1,024 servers. In a larger
cluster, each lost server without an entry counts as a domain, so more files are listed as doubtful.
