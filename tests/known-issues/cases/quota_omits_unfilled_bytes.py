"""While a file is restriped or restored, its quota and `du` omit the uncopied bytes, so it grows to twice the limit.

Steps: under a 64 MiB tree quota, write 60 MiB. Start `migrate -c 2 -W 4`, and append until EDQUOT. Wait for the migration.
Expected: the file stays under 70 MiB, and `quota show` ends at its size. --control waits for the migration before it appends.
"""

import errno
import json
import os
import time

from administration_support import IS_CONTROL, run_checked, run_main
from local_cluster import MIB, Cluster, generate_bytes, write_file


def check_quota():
    cluster = Cluster("--servers", 4)
    directory = f"{cluster.mounts[0]}/project"
    path = f"{directory}/output"
    os.mkdir(directory)
    run_checked(cluster, "quota", "set", "--bytes", "64M", directory)
    time.sleep(2)
    write_file(path, generate_bytes(0, 60 * MIB))
    run_checked(cluster, "migrate", *([] if IS_CONTROL else ["--detach"]), "-c", 2, "-W", 4, path)
    time.sleep(0.5)
    try:
        with open(path, "ab", buffering=0) as file:
            file.writelines(generate_bytes(index, MIB) for index in range(200))
    except OSError as error:
        if error.errno != errno.EDQUOT:
            raise
    run_checked(cluster, "migration", "wait")
    time.sleep(5)
    quotas = json.loads(run_checked(cluster, "quota", "show", "--json").stdout)["quotas"]
    used_mib = next(quota["used_bytes"] for quota in quotas if quota["type"] == "directory") // MIB
    size_mib, allocated_mib = os.stat(path).st_size // MIB, os.stat(path).st_blocks * 512 // MIB
    return size_mib < 70 and used_mib == size_mib, (
        f"expected under 70 MiB, all charged, actual {size_mib} MiB, with {used_mib} MiB charged and {allocated_mib} MiB in st_blocks"
    )


run_main(check_quota)
