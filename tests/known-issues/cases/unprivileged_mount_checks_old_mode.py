"""A permission check uses the mode of a chmod that has returned on another mount.

Steps: an ordinary user (--control: root) runs a mount, on which two processes keep opening a directory. Another mount adds and removes
that directory's write permission, and a third process calls access after each change. Expected: access always uses the new mode.
"""

import os
import time

from clients_support import USER_ID, start_mount, start_process
from mount_support import IS_CONTROL, run_test

CAPABILITIES = "+sys_admin,+dac_override"
LAUNCHER = ["setpriv", f"--reuid={USER_ID}", f"--inh-caps={CAPABILITIES}", f"--ambient-caps={CAPABILITIES}"]


def repeat_open(connection, path):
    while not connection.poll():
        os.close(os.open(path, os.O_RDONLY))


def report_access(connection, path):
    while connection.recv():
        connection.send(os.access(path, os.W_OK))


def check_modes(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    path = start_mount(cluster, "user", "allow_other", [] if IS_CONTROL else LAUNCHER)[0] + "/directory"
    os.mkdir(f"{cluster.mounts[0]}/directory", 0o755)
    checker, *openers = (start_process(function, path)[0] for function in (report_access, repeat_open, repeat_open))
    deadline, is_writable, is_correct = time.monotonic() + 20, False, True
    while is_correct and time.monotonic() < deadline:
        is_writable = not is_writable
        os.chmod(f"{cluster.mounts[0]}/directory", 0o777 if is_writable else 0o755)
        checker.send(True)
        is_correct = checker.recv() == is_writable
    for opener in openers:
        opener.send("stop")
        opener.recv()
    return is_correct, f"access uses: expected: the new mode; actual: the {'new' if is_correct else 'old'} mode"


run_test(check_modes)
