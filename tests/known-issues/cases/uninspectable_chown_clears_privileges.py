"""Only the owner's `chown` clears a program's privileges.

Steps: root's program has the mode 6777 and a file capability. Another user calls chown(path, -1, -1) through a mount in another PID
namespace (--control: in its own). Expected: the mode stays.
"""

import contextlib
import os
import stat
import struct
from pathlib import Path

from clients_support import start_mount, start_process
from mount_support import IS_CONTROL, run_test

CAPABILITIES = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def change_owner(_connection, path):
    with contextlib.suppress(PermissionError):
        os.chown(path, -1, -1)
    return stat.S_IMODE(os.stat(path).st_mode)


def check_mode(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    program = Path(cluster.mounts[0], "program")
    program.write_bytes(b"code")
    program.chmod(0o6777)
    os.setxattr(program, "security.capability", CAPABILITIES)
    mount = start_mount(cluster, "container", "allow_uninspectable", [] if IS_CONTROL else ["unshare", "--pid", "--fork"])[0]
    mode = start_process(change_owner, f"{mount}/program")[0].recv()
    return mode == 0o6777, f"after chown: expected: mode 6777; actual: mode {mode:o}"


run_test(check_mode)
