"""After one correct EDQUOT, a retry gets EDQUOT too, although the program has freed the whole quota.

Steps: an open, unlinked file fills a tree's quota of 16 MiB. A write, and in a second tree a rename, is refused (--control: is not
attempted). The program closes the unlinked file, and repeats the call.
Expected: both repeated calls succeed.
"""

import errno
import os
import time
from pathlib import Path

from mount_support import IS_CONTROL, MIB, run_test


def get_result(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "ok"


def retry_after_close(tree, *call):
    temporary = os.open(tree / "temporary", os.O_RDWR | os.O_CREAT)
    for _ in range(16):
        os.write(temporary, b"x" * MIB)
    os.unlink(tree / "temporary")
    time.sleep(3)
    assert IS_CONTROL or get_result(*call) == "EDQUOT"
    os.close(temporary)
    return get_result(*call)


def check_quota(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    write_tree, rename_tree, source = (Path(cluster.mounts[0], name) for name in ("write", "rename", "source"))
    for tree in write_tree, rename_tree:
        tree.mkdir()
        cluster.run_command("quota", "set", "--bytes", "16M", tree).check_returncode()
    source.write_bytes(b"x" * MIB)
    time.sleep(3)
    output = os.open(write_tree / "output", os.O_RDWR | os.O_CREAT)
    actual = {
        "write": retry_after_close(write_tree, os.write, output, b"x" * MIB),
        "rename": retry_after_close(rename_tree, os.rename, source, rename_tree / "output"),
    }
    expected = dict.fromkeys(actual, "ok")
    return actual == expected, f"expected: {expected}; actual: {actual}"


run_test(check_quota, timeout=100)
