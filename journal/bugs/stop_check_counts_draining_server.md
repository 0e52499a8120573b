# `ok-to-stop` counted a draining server as a spare

**Found by.** A model, in the source.

**How it showed.** In a test with three servers, one of them draining, the check accepted the stop of another. If the drain ends before
that stop, only one server takes data, and writes wait.

**Cause.** The check used a failover's last resort, which includes draining servers until they are empty.

**Fix.** Only active servers count as spare domains and space.

**Test.** `the_stop_check_counts_no_draining_server_as_a_spare`.

**Cost.** The check also refuses beside a drain that is paused or blocked, if the active servers do not suffice.
