"""A disk that fails while it serves the only copy keeps its file unreadable after the intact copy's server has returned.

Steps: of two servers, s1 is stopped, and a file is read from s0. A file size limit then fails the target of s0 (--control: does so after
the return of s1), and s1 starts again. Expected: the file is readable, because no write was acknowledged meanwhile.
"""

import pathlib
import random
import resource
import signal
import subprocess
import time

from network_cluster import IS_CONTROL, MIB, NetworkCluster, run_in_namespaces


def fail_target(cluster):
    resource.prlimit(cluster.processes["s0"].pid, resource.RLIMIT_FSIZE, (0, 0))
    for _ in range(40):
        if "TARGET_FAILED" in cluster.run_command("status").stdout:
            break
        time.sleep(0.5)


def run_test():
    # The servers inherit this mask, so that a write beyond the limit fails instead of ending them.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGXFSZ])
    cluster, content = NetworkCluster(server_count=2, mount_count=1), random.Random(1).randbytes(MIB)
    path = pathlib.Path(f"{cluster.mounts[0]}/file")

    def read_file():
        command = ["timeout", "-s", "KILL", "15", "dd", f"if={path}", "iflag=direct", "bs=1M", "status=none"]
        result = subprocess.run(command, capture_output=True, check=False)
        if result.returncode in (-signal.SIGKILL, 128 + signal.SIGKILL):
            return "waits after 15 s"
        return "succeeds" if result.stdout == content else f"fails with {result.stderr!r}"

    path.write_bytes(content)
    cluster.stop_node("s1", signal.SIGTERM)
    time.sleep(3)
    if (outcome := read_file()) != "succeeds":
        print(f"not triggered: the read of the lone copy {outcome}")
        return 0
    if not IS_CONTROL:
        fail_target(cluster)
    cluster.start_node("s1")
    cluster.wait_until_ready("s1")
    if IS_CONTROL:
        cluster.run_checked("wait")
        fail_target(cluster)
    outcome = read_file()
    print(f"expected: the read of the returned copy succeeds; actual: it {outcome}")
    return int(outcome != "succeeds")


run_in_namespaces(run_test)
