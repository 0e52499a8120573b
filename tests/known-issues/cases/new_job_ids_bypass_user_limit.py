"""Each new job ID starts without its user's limit.

Steps: under `--rate 1M`, a user runs consecutive writers of 2 MiB for 20 s, each with another SLURM_JOB_ID.
Expected: at most 2 MiB/s. --control gives all writers one job ID.
"""

import time

from clients_support import USER_ID
from mount_support import IS_CONTROL, run_test
from user_support import create_user_directory, run_script, start_shared_cluster


def check_rate(cluster):
    start_shared_cluster(cluster, "--capacity", "1G")
    directory, _ = create_user_directory(cluster, USER_ID)
    cluster.run_checked("job", "limit", "--user", USER_ID, "--rate", "1M")
    run_script(USER_ID, directory, "touch file; sleep 3").check_returncode()
    job_id = "7" if IS_CONTROL else "$((100 + ++count))"
    writer = f"SLURM_JOB_ID={job_id} dd if=/dev/zero of={directory}/file conv=notrunc bs=256K count=8 status=none"
    start_time = time.monotonic()
    result = run_script(USER_ID, "/", f"while ((SECONDS < 20)); do {writer}; echo; sleep 0.2; done")
    result.check_returncode()
    rate = 2 * result.stdout.count("\n") / (time.monotonic() - start_time)
    return rate <= 2, f"the user's rate: expected: at most 2 MiB/s; actual: {rate:.1f} MiB/s"


run_test(check_rate)
