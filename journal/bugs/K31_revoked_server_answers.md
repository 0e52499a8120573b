# A revoked server could still answer as a member

**Found by.** The project's own documents had it as a limit.

**Symptom.** A process with a revoked `server` credential was accepted at a member's address.

**Cause.** Nodes checked only the senders of requests.

**Fix.** The connecting side checks the server's name too, and closes its open connections at a revocation. Clients fetch the list every 5 s.

That left a client without a list at its start, and one that took the revoked server for the leader got every later list from it. A client or storage server now first asks each configured address for that replica's own list. It takes the one on which a majority agrees, or else the union, and a client repeats that until a majority has agreed. A node that reaches no true member cannot learn of the revocation by any protocol: it sees exactly what it would have seen before it.

**Test.** `a_revoked_server_gets_no_call_on_an_open_or_a_new_connection` in `crates/rpc/tests/loopback/authentication.rs`, and `a_new_client_does_not_take_a_revoked_server_for_the_leader` in `metadata_client.rs` beside it.

**Cost.** One small request from each client every 5 s. A start takes one more round trip, or 1 s more if half of its configured addresses are silent.
