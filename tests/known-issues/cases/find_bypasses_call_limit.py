"""`job limit --calls` does not limit the listings of `stripefs find` through a mount.

Steps: under `--calls 5`, a user repeats `stripefs find` in a directory of 100 files for 8 s.
Expected: at most 10 runs a second. --control lists with `ls`.
"""

import time

from clients_support import USER_ID
from mount_support import IS_CONTROL, run_test
from user_support import create_user_directory, run_script, start_shared_cluster


def check_rate(cluster):
    start_shared_cluster(cluster)
    directory, _ = create_user_directory(cluster, USER_ID)
    run_script(USER_ID, directory, "touch {1..100}").check_returncode()
    cluster.run_checked("job", "limit", "--user", USER_ID, "--calls", 5)
    run_script(USER_ID, directory, "mkdir first; sleep 3; mkdir second; sleep 1").check_returncode()
    listing, start_time = "ls -f" if IS_CONTROL else "$STRIPEFS find .", time.monotonic()
    result = run_script(USER_ID, directory, f"while ((SECONDS < 8)); do {listing} >/dev/null; echo; done")
    result.check_returncode()
    rate = result.stdout.count("\n") / (time.monotonic() - start_time)
    return rate <= 10, f"expected: at most 10 listings a second; actual: {rate:.1f} listings"


run_test(check_rate)
