"""One leader failure beside idle, open large files overloads all storage servers, and the overload outlasts the election.

Steps: eight mounts keep 1,024 files open for writing. Stop the leader, which closes no connection, as in a power loss.
Expected: no write takes 5 s. --control stops a follower.
"""

import os
import signal

from load_support import (
    check_longest_call,
    find_replica_name,
    run_load_test,
    start_job_with_open_files,
)
from mount_support import IS_CONTROL


def check_calls(cluster, runner):
    probes = start_job_with_open_files(cluster, 1024)
    name = runner.apply(find_replica_name, (cluster, "follower" if IS_CONTROL else "leader"))
    os.kill(runner.apply(cluster.get_process_ids, ("meta",))[name], signal.SIGSTOP)
    return check_longest_call(cluster, probes, 40)


run_load_test(check_calls)
