# The loss of a replacement started no rebuild

**Found by.** A developer, from the source.

**How it showed.** In a test, a replacement's server was removed while the server that it stood in for was down. The writes since the
failover kept one copy.

**Cause.** The next replacement waited out the 5 minutes for the first server, which never had those writes.

**Fix.** A replacement does not wait if an earlier one is lost.

**Test.** `the_loss_of_a_replacement_ends_the_wait_for_the_standby`.

**Cost.** None.
