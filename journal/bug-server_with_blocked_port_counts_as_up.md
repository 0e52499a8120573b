# A server behind a firewall counts as up

**Found by.** An independent tester (a model).

**Symptom.** With a server's port blocked, `status` said ok, and `ok-to-stop` approved the only reachable copy. A rebuild onto such a server
never ended (`new_server_with_blocked_port_hangs_rebuild`).

**Cause.** Only heartbeats decided, and the server opens their connection itself.

**Fix.** The leader calls each server twice a second. One that fails three calls in a row while its heartbeats arrive counts as down until
it answers, unless most servers fail.

**Test.** `a_server_that_sends_heartbeats_but_answers_no_call_counts_as_down`, which failed without the fix.

**Cost.** Two small calls per server and second.
