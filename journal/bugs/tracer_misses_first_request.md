# The tests' tracer misses a worker's first request

**Found by** a run of the tests, in which `refresh_of_a_killed_worker_zeroes_no_remote_write` waited until its timeout.

**Cause.** The call began as soon as `ptrace` had been asked to interrupt the worker. A thread that had not yet left its `read` could return that request from it, and no stop reported the entry of that `read`.

**Fix.** The tracer waits until the threads have stopped. On overloaded CPUs, 4 of 145 runs hung before, and 0 of 226 after.
