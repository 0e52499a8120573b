"""A killed process's change never takes effect after its exit.

Steps: a process registers a file with io_uring, and closes its descriptor (--control: keeps it). Its mount is cut off. The
process submits an overwrite, and is killed. The link returns after its exit. Expected: the old content.
"""

import os
import signal
import time

from network_cluster import (
    IS_CONTROL,
    NetworkCluster,
    load_io_library,
    run_in_namespaces,
)


def run_test():
    cluster, library = NetworkCluster(server_count=3), load_io_library()
    os.mkdir(f"{cluster.mounts[0]}/d")
    with open(f"{cluster.mounts[0]}/d/file", "wb") as file:
        file.write(b"old")
    if (writer_id := os.fork()) == 0:
        os.write(descriptor := os.open(f"{cluster.mounts[0]}/d/file", os.O_WRONLY | os.O_DIRECT), b"old")
        os._exit(library.write_registered_file(descriptor, not IS_CONTROL, b"new", 3))
    assert os.WIFSTOPPED(os.waitpid(writer_id, os.WUNTRACED)[1])
    reader = os.open(f"{cluster.mounts[1]}/d/file", os.O_RDONLY)
    with cluster.filter_packets("c0"):
        os.kill(writer_id, signal.SIGCONT)
        time.sleep(0.3)
        os.kill(writer_id, signal.SIGKILL)
        os.waitpid(writer_id, 0)
        content_at_exit = os.pread(reader, 3, 0)
    time.sleep(3)
    content = os.pread(reader, 3, 0)
    print(f"expected: the content at the exit, {content_at_exit}; actual: {content}")
    return int(content != content_at_exit)


run_in_namespaces(run_test)
