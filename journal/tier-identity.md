# A verified copy is tied to the tier that reads will use

**Problem.** Three reproducers lost a released file, because its copy was verified in one location and later read from another: a bucket whose objects had been moved,
a changed symbolic link, and an abandonment during a release. Reading the code showed a fourth way: `tier configure` accepted a mirror that lacked the latest copies, since the marker is mirrored too.

| Gap | Chosen | Rejected |
|---|---|---|
| The location no longer holds the archive | Read the marker before each write, deletion and "missing" verdict. | A check for each kind of tier, which is how S3 came to have a weaker one |
| The path resolves elsewhere | Resolve it for each request. | Failing until the store is reopened needs state. Storing the resolved path changes what operators configured. |
| The configuration changes during a job | The leader compares the tier's revision with that of the verification's start, and proposes under a lock that `tier configure` excludes. | A revision in the command would be checked in apply, but only after the finalization. One leader proposes both commands, and a new one sees all of its predecessor's, so the lock gives the same order at once. |
| The new location lacks a copy | Check each copy's manifest and listing there, and refuse if the old location has one that it lacks, or does not answer. For a released file's copy, an old location without the marker does not answer. | Accepting a silent old location let an incomplete mirror pass, as an independent tester (a model) showed. Checking only the newest copies misses a mirror that ran in name order. Listing the groups misses an upload that was running. Refusing for any missing copy would let one damaged file block all reads of a moved tier. |

**What remains.** Nothing can compare two volumes that are switched below one path. A server reads the old location until its next heartbeat, and can give `EIO` meanwhile if that has the marker but no copy.
