"""A new worker finds a descriptor's job by the thread that opened it, so a reload ends the limit if that thread has exited.

Steps: a job has a limit of 4 MiB/s. A short-lived thread opens its output, and the main thread writes it. Send SIGHUP to the mount.
Expected: the job still writes under 12 MiB/s. --control sends no signal.
"""

import os
import signal
import subprocess
import sys

from mount_support import IS_CONTROL, run_test
from user_support import start_shared_cluster

WRITER_SOURCE = """
import os, sys, threading, time
os.setgid(1000), os.setuid(1000)
descriptors = []
opener = threading.Thread(target=lambda: (descriptors.append(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)), time.sleep(1)))
opener.start(), opener.join()
for _ in range(5):
    start_time, written_mib = time.monotonic(), 0
    while time.monotonic() - start_time < 3:
        written_mib += os.pwrite(descriptors[0], bytes(1 << 20), 0) >> 20
    print(round(written_mib / (time.monotonic() - start_time)), flush=True)
"""


def check_rate(cluster):
    start_shared_cluster(cluster, "--servers", 3)
    cluster.run_checked("job", "limit", 4242, "--rate", "4M")
    command = [sys.executable, "-c", WRITER_SOURCE, f"{cluster.mounts[0]}/output"]
    writer = subprocess.Popen(command, env={**os.environ, "SLURM_JOB_ID": "4242"}, stdout=subprocess.PIPE)
    rates = [int(writer.stdout.readline()) for _ in range(2)]
    assert rates[1] < 12, f"the limit does not apply before the reload: rates={rates}"
    if not IS_CONTROL:
        os.kill(cluster.get_process_ids("mount")["mount-0"], signal.SIGHUP)
    rates += map(int, writer.stdout)
    return max(rates[3:]) < 12, f"the rate after the reload: expected: under 12 MiB/s; actual: {max(rates[3:])} MiB/s"


run_test(check_rate)
