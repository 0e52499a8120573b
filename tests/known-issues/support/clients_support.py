"""Mounts with options and root squash, unprivileged processes, and paused nodes."""

import errno
import glob
import multiprocessing
import os
import subprocess
import time
import traceback

from mount_support import BINARY_PATH

USER_ID = 1000
PROCESSES = multiprocessing.get_context("fork")


def wait_until(condition, timeout=20):
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is false after timeout={timeout} s")
        time.sleep(0.01)


def start_squashed_cluster(cluster, *flags, squashes_root=True):
    """Start a cluster with `metadata.squash_root`."""
    cluster.start_cluster(*flags)
    os.chmod(cluster.mounts[0], 0o1777)
    if squashes_root:
        cluster.run_command("cluster", "down", cluster.directory).check_returncode()
        for path in glob.glob(f"{cluster.directory}/**/*.toml", recursive=True):
            with open(path) as file:
                text = file.read()
            with open(path, "w") as file:
                file.write(text.replace("squash_root = false", "squash_root = true"))
        cluster.start_cluster()


def start_mount(cluster, name, options="rw"):
    """Mount with a client credential. Return the mount point and the supervisor's process ID."""
    mount_point, configuration = f"{cluster.directory}/{name}", f"{cluster.directory}/{name}-configuration"
    os.chmod(cluster.directory, 0o755)
    os.mkdir(mount_point)
    cluster.run_command("credential", "issue", "--role", "client", "--name", name, configuration).check_returncode()
    with open(f"{cluster.directory}/log/{name}.log", "w") as log_file:
        process = subprocess.Popen(
            [BINARY_PATH, "--cluster", configuration, "mount", "-o", options, mount_point], stdout=log_file, stderr=log_file
        )
    wait_until(lambda: os.path.ismount(mount_point))
    return mount_point, process.pid


def drop_privileges(user_id=USER_ID):
    os.setgroups([])
    os.setresgid(user_id, user_id, user_id)
    os.setresuid(user_id, user_id, user_id)


def capture_result(function, *arguments):
    """Return the result of `function`, or the name of its errno."""
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def start_process(function, *arguments, user_id=USER_ID):
    """Run `function(connection, *arguments)` as `user_id`, and send its result. Return the other end of `connection` and the process ID."""
    parent_connection, child_connection = PROCESSES.Pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            drop_privileges(user_id)
            child_connection.send(function(child_connection, *arguments))
        except BaseException:  # noqa: BLE001
            traceback.print_exc()
        os._exit(0)
    child_connection.close()
    return parent_connection, process_id


def receive_result(connection, timeout=30):
    if not connection.poll(timeout):
        raise TimeoutError(f"no result within timeout={timeout} s")
    return connection.recv()
