"""An fsync reports the failed write-back of a mapping, also after the kernel has evicted the inode.

Steps: at a full quota, a process maps a sparse file, closes the descriptor, stores to the mapping and calls munmap. Another mount renames
the file. The process tries the old name (--control: does not), opens the new one, and calls fsync and close.
Expected: one of those two calls fails, or the file has the stores.
"""

import contextlib
import ctypes
import errno
import os
import time
from pathlib import Path

from clients_support import map_file
from mount_support import IS_CONTROL, MIB, run_test


def check_report(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "2")
    tree, remote_tree = (Path(mount_point, "tree") for mount_point in cluster.mounts[:2])
    remote_tree.mkdir()
    cluster.run_command("quota", "set", "--bytes", "1M", remote_tree).check_returncode()
    time.sleep(3)
    for index in range(3):
        with contextlib.suppress(OSError):
            (tree / f"filler-{index}").write_bytes(b"x" * MIB)
    (remote_tree / "old").touch()
    os.truncate(remote_tree / "old", MIB)
    descriptor = os.open(tree / "old", os.O_RDWR)
    address = map_file(descriptor, MIB)
    os.close(descriptor)
    ctypes.memset(address, 1, MIB)
    assert ctypes.CDLL(None).munmap(ctypes.c_void_p(address), MIB) == 0
    (remote_tree / "old").rename(remote_tree / "new")
    assert IS_CONTROL or not (tree / "old").exists()
    time.sleep(0.5)
    result, descriptor = "ok", os.open(tree / "new", os.O_RDWR)
    try:
        os.fsync(descriptor)
        os.close(descriptor)
    except OSError as error:
        result = errno.errorcode[error.errno]
    stored_count = (remote_tree / "new").read_bytes().count(1)
    summary = f"expected: an error or {MIB} stored bytes; actual: fsync {result}, {stored_count} stored bytes"
    return result != "ok" or stored_count == MIB, summary


run_test(check_report, timeout=60)
