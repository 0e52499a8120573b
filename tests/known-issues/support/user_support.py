"""Helpers for cases in which one ordinary user affects another: their directories, processes and limits."""

import os
import subprocess

from clients_support import USER_ID, start_process
from mount_support import BINARY_PATH

OTHER_USER_ID = USER_ID + 1


def start_shared_cluster(cluster, *flags):
    """Start `cluster` with two mounts whose root directory every user may write."""
    cluster.start_cluster("--mounts", 2, *flags)
    os.chmod(cluster.directory, 0o755)
    os.chmod(cluster.mounts[0], 0o1777)


def create_user_directory(cluster, user_id):
    """Return the paths of a new directory of `user_id` on both mounts."""
    paths = [f"{mount}/{user_id}" for mount in cluster.mounts[:2]]
    os.mkdir(paths[0])
    os.chown(paths[0], user_id, user_id)
    return paths


def start_as_user(user_id, function, *arguments):
    """Return a connection whose `recv` gives the result of `function(*arguments)`."""
    return start_process(lambda _: function(*arguments), user_id=user_id)[0]


def run_script(user_id, directory, script, timeout=120):
    """Run a shell script without a credential. $STRIPEFS is a descriptor's path, since `user_id` may not reach BINARY_PATH."""
    with open(BINARY_PATH, "rb") as binary:
        return subprocess.run(
            ["timeout", "-s", "KILL", str(timeout), "bash", "-e", "-c", script],
            cwd=directory,
            user=user_id,
            group=user_id,
            extra_groups=[],
            env={"PATH": os.defpath, "STRIPEFS": f"/proc/self/fd/{binary.fileno()}"},
            pass_fds=[binary.fileno()],
            stdout=subprocess.PIPE,
            text=True,
            check=False,
        )
