"""A squashed root can truncate a file that it has opened for writing, like any other user.

Steps: a file has the mode 0666 and a file capability. A squashed root (--control: an ordinary user) opens it and calls ftruncate.
Expected: no error.
"""

import errno
import os
import struct
import subprocess
from pathlib import Path

from clients_support import USER_ID, start_process
from joined_cluster import BINARY_PATH, IS_CONTROL, Cluster, finish_test, wait_until

CAPABILITIES = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)


def truncate_file(_connection, path):
    descriptor = os.open(path, os.O_WRONLY)
    try:
        os.ftruncate(descriptor, 1)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


cluster = Cluster(timeout=60)
admin_mount = Path(cluster.directory, "mnt-admin")
admin_mount.mkdir()
cluster.processes["admin"] = subprocess.Popen([BINARY_PATH, "--cluster", f"{cluster.directory}/admin", "mount", admin_mount])
cluster.mount_points.append(admin_mount)
assert wait_until(admin_mount.is_mount, 20)
program = admin_mount / "program"
program.write_bytes(b"code")
program.chmod(0o666)
os.setxattr(program, "security.capability", CAPABILITIES)
actual = start_process(truncate_file, f"{cluster.mount}/program", user_id=USER_ID if IS_CONTROL else 0)[0].recv()
finish_test(actual == "ok", "ok", actual)
