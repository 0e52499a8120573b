# A capability was renewed for any file

**Found by.** The project's own documents had it as a limit.

**Symptom.** A program with a client credential got a capability for a file that it had never opened. With root squash, that exposed the files that only root may read.

**Cause.** A renewal must work after a `chmod`, a leader change and the expiry of a session, so it checked nothing. The leader also took the client's word for a lock for writing, and for the handle of a truncate.

**Fix.** An open or create returns a permit, which is signed with the capability key and names the file and the mode. A renewal and a truncate through a handle must show it. A mount's next worker inherits it with the handle. `stat` and a truncate by path have no open, so they get a capability that storage servers accept only for the size and times. Only an administrator may send the old request.

**Test.** In `crates/system-tests/tests/system/capabilities.rs`: `only_the_permit_of_an_open_gives_access_to_data` and `a_truncate_that_claims_a_handle_for_writing_needs_one`.

**Cost.** About 40 bytes and one hash for each open and renewal.
