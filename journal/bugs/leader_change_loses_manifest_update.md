# A leader change lost the queued manifest updates

**Found by.** A review of the code (a model).

**How it showed.** After a `chmod`, `chown` or truncate of a released file in an outage of the tier, and a leader change, `tier
extract` lacked that change.

**Cause.** The queue was in the leader's memory.

**Fix.** The command that changes the file adds it to a table, and the leader deletes the row once the tier has the update. A
command of its own turns that on, so the log of an earlier version has the same effect on every replica. A change during an upload
stays queued until the upload ends.

**Test.** `a_new_leader_completes_the_manifest_updates_of_its_predecessor`.

**Cost.** One row for each change of an archived file, and one log entry for up to 64 updates.
