"""Helpers for cases in which one ordinary user affects another: their directories, processes and limits."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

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


def create_deep_directory(parent_path, depth, name, chain_count=16):
    """Create `depth` nested directories called `name`, as `chain_count` concurrent chains. Return a descriptor of the deepest."""

    def create_chain(index):
        os.mkdir(f"{parent_path}/chain-{index}")
        descriptor = os.open(f"{parent_path}/chain-{index}", os.O_PATH)
        for _ in range(depth // chain_count):
            os.mkdir(name, dir_fd=descriptor)
            descriptor, parent_descriptor = os.open(name, os.O_PATH, dir_fd=descriptor), descriptor
            os.close(parent_descriptor)
        return descriptor

    with ThreadPoolExecutor(chain_count) as executor:
        descriptors = list(executor.map(create_chain, range(chain_count)))
    for index in range(1, chain_count):
        os.rename(f"{parent_path}/chain-{index}", "chain", dst_dir_fd=descriptors[index - 1])
    return descriptors[-1]
