# Writes hung while a member refused new connections

**Found by.** An independent tester (a model). The second reproducer was `server_without_descriptors_stalls_writes`.

**How it showed.** A firewall on a backup's server rejected new connections and kept the others, and a write hung with `health: ok`. On
a primary without file descriptors, a write took 21 s.

**Cause.** The check of a data connection ignored every failure that came at once, because a reset does too.

**Fix.** Such a call is repeated after 0.75 s, and a second failure is reported.

**Test.** `a_backup_that_refuses_data_connections_is_replaced`.

**Cost.** None.
