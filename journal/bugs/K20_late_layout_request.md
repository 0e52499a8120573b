# A late layout request leaked a lock

**Found by.** The simulator, with seed 252981.

**Symptom.** A deleted file kept its space for as long as a session lasted.

**Cause.** The network delivered a `GetLayout` after the client had closed the file. It took a layout lock of which the client knew nothing. A late `Open` does the same.

**Fix.** After such a request has created or raised a lock, the leader asks the client about it two renewals later, unless the client has sent an update by then. A create is exempt, because its client may not know the file yet.

**Test.** `the_client_is_asked_about_a_lock_that_a_late_request_has_taken` in `crates/metadata/tests/service/sessions.rs`.

**Cost.** None: a client that has the file open sends that update anyway.
