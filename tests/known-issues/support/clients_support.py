"""Mounts with options, and unprivileged processes."""

import ctypes
import mmap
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


def poll_condition(condition, timeout):
    """Return whether `condition` has become true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.25)
    return True


def start_mount(cluster, name, options="rw", launcher=()):
    """Mount with a client credential, through the command `launcher`. Return the mount point and the ID of the started process."""
    mount_point, configuration = f"{cluster.directory}/{name}", f"{cluster.directory}/{name}-configuration"
    os.chmod(cluster.directory, 0o755)
    os.mkdir(mount_point)
    cluster.run_command("credential", "issue", "--role", "client", "--name", name, configuration).check_returncode()
    with open(f"{cluster.directory}/log/{name}.log", "w") as log_file:
        process = subprocess.Popen(
            [*launcher, BINARY_PATH, "--cluster", configuration, "mount", "-o", options, mount_point], stdout=log_file, stderr=log_file
        )
    wait_until(lambda: os.path.ismount(mount_point))
    return mount_point, process.pid


def map_file(descriptor, length):
    """Return the address of a shared mapping. Unlike with `mmap.mmap`, `length` may exceed the file's size."""
    function = ctypes.CDLL(None).mmap
    function.restype = ctypes.c_void_p
    return function(None, ctypes.c_size_t(length), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))


def drop_privileges(user_id=USER_ID):
    os.setgroups([])
    os.setresgid(user_id, user_id, user_id)
    os.setresuid(user_id, user_id, user_id)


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
