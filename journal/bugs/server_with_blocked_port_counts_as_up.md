# A server behind a firewall counts as up

**Found by.** An independent tester (a model).

**Symptom.** With a server's port blocked, `status` said ok, and `ok-to-stop` approved the only reachable copy. A rebuild onto such a server
never ended (`new_server_with_blocked_port_hangs_rebuild`).

**Cause.** Only heartbeats decided, and the server opens their connection itself.

**Fix.** The leader calls each server twice a second, and has another server repeat a call that fails. After two failures in a row,
administrators' checks count the server as down, and so does failover unless most servers fail.

**Test.** `a_server_that_sends_heartbeats_but_answers_no_call_counts_as_down`,
`a_server_that_only_the_leader_cannot_call_keeps_taking_writes` and
`neither_a_new_leader_nor_a_majority_of_blocked_ports_reports_one_as_up`, each of which failed without its part of the fix.

**Cost.** Two small calls per server and second.

**First attempt.** It trusted the leader's own calls, so a fault of that one link stopped writes
(`leader_probe_failure_stops_healthy_writes`). Checks also took a server for up until its probes had failed
(`new_leader_forgets_blocked_port`). A second tester found both.
