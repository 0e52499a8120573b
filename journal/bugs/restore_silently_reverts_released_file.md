# A restore gave a released file its old content

**Found by.** An independent tester (a model).

**How it showed.** One server was down during a write and a release, and another was `--lost`. The file was `rebuilt` with its old
content, and the next `archive` deleted the current copy.

**Cause.** The lost server explained the stale replica's absent peer, so the replica was never compared with the copy. Manifests
had nothing to compare.

**Fix.** Manifests (format version 2) have the file's generation, and the higher one wins. A copy of version 1 that no label knows
replaces such a replica too, but the file is listed, because a write may have aborted that upload. A replica without its peer that
is behind the label's confirmed generation is outdated.

**Test.** `a_released_copy_replaces_the_replica_of_a_server_that_was_down`,
`a_copy_without_a_generation_is_doubtful_beside_a_replica_whose_peer_is_lost`.
`a_backup_and_copies_of_format_version_1_are_restored` covers the old format.

**Cost.** A restore reads every manifest, not only those that are newer than the backup.
