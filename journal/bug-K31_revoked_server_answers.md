# A revoked server could still answer as a member

**Found by.** The project's own documents had it as a limit.

**Symptom.** A process with a revoked `server` credential was accepted at a member's address.

**Cause.** Nodes checked only the senders of requests.

**Fix.** The connecting side checks the server's name too, and closes its open connections at a revocation. Clients fetch the list every 5 s.

A client that has just started has no list, and can be misled at a metadata replica's address. Closing that needs a list that is distributed with the credentials.

**Test.** `a_revoked_server_gets_no_call_on_an_open_or_a_new_connection` in `crates/rpc/tests/loopback/authentication.rs`.

**Cost.** One small request from each client every 5 s.
