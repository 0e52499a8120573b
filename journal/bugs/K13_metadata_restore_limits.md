# Four recorded limits of the metadata restore

**Found by.** The developers, who recorded them as limits.

**How it showed.** Files on a server that joined after the backup could be `deleted`. The sweep of an `outdated` coded file could
delete fragments that a repeated restore needs. A truncate of a released file was undone. Revoked credentials were valid again.

**Cause.** Only file labels counted the servers. A sweep deletes what the found history does not reference. Truncates of released
files and revocations existed only in the metadata.

**Fix.** Every disk's label counts the servers. A sweep keeps the fragments of earlier branches. The leader writes a truncate to
the manifest right after it. Servers record the revoked names beside their configuration, and the restore adds them. The last two
are asynchronous: a truncate must not wait for the tier, and servers poll the names every 5 s. A manifest update that is still
queued when its leader fails reaches only the next backup.

**Test.** `servers_that_joined_after_the_backup_are_awaited_and_keep_their_ids`,
`a_fragment_from_before_a_doubtful_restore_is_no_garbage`, `a_released_file_keeps_its_striping_truncate_and_owner`,
`a_credential_stays_revoked`.

**Cost.** The unreferenced fragments of a doubtful file stay until it is repacked or deleted.

**Retested.** The queue of updates is now replicated. On real processes, a released file was truncated while the tier was away, and the leader was killed. After the tier's
return, a restore of the earlier backup had the truncate.
