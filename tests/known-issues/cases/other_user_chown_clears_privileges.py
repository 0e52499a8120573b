"""A user can change only what modes and ACLs permit.

Steps: root owns a program with the mode 06755 and a file capability (--control: without one). Another user calls chown(-1, -1) on it.
Expected: the mode and the capability stay, as on a local file system, where the call gives EPERM.
"""

import contextlib
import os
import struct
from pathlib import Path

from clients_support import start_process
from mount_support import IS_CONTROL, run_test

CAPABILITIES = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def change_owner(_connection, path):
    with contextlib.suppress(PermissionError):
        os.chown(path, -1, -1)


def get_privileges(path):
    return oct(path.stat().st_mode & 0o7777), os.listxattr(path)


def check_privileges(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    os.chmod(cluster.directory, 0o755)
    path = Path(cluster.mounts[0], "program")
    path.write_bytes(b"code")
    path.chmod(0o6755)
    if not IS_CONTROL:
        os.setxattr(path, "security.capability", CAPABILITIES)
    expected = get_privileges(path)
    start_process(change_owner, path)[0].recv()
    actual = get_privileges(path)
    return actual == expected, f"mode and attributes: expected: {expected}; actual: {actual}"


run_test(check_privileges, timeout=60)
