"""A lack of descriptors does not fail a healthy target.

Steps: for 15 s, the soft RLIMIT_NOFILE of one storage server is its lowest free descriptor (--control: unchanged), beside writes that
replace files. Expected: afterwards no target has failed, and all files have their content.
"""

import itertools
import json
import os
import random
import resource
import threading
import time
from pathlib import Path

from mount_support import IS_CONTROL, MIB, run_test


def replace_files(directory, contents, duration):
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        name = str(random.randrange(12))
        contents[name] = random.randbytes(random.choice([5000, 12 * MIB]))
        Path(directory, name).write_bytes(contents[name])
        time.sleep(0.05)


def check_targets(cluster):
    cluster.start_cluster("--servers", 3, "--mounts", 2, "--capacity", "600M")
    process_id, contents = cluster.get_process_ids("storage")["storage-0"], {}
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    replace_files(cluster.mounts[0], contents, duration=4)
    if not IS_CONTROL:
        descriptors = set(map(int, os.listdir(f"/proc/{process_id}/fd")))
        free_descriptor = next(number for number in itertools.count() if number not in descriptors)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (free_descriptor, limits[1]))
    threading.Timer(15, resource.prlimit, (process_id, resource.RLIMIT_NOFILE, limits)).start()
    replace_files(cluster.mounts[0], contents, duration=20)
    wrong_names = [name for name, content in contents.items() if Path(cluster.mounts[1], name).read_bytes() != content]
    checks = json.loads(cluster.run_command("status", "--json").stdout)["health"]["checks"]
    has_failed = any(check["code"] == "TARGET_FAILED" for check in checks)
    return not wrong_names and not has_failed, f"expected: no wrong file or failed target; actual: {wrong_names=}, {has_failed=}"


run_test(check_targets)
