"""An append finishes, and is visible in part for no longer than it runs normally, while the file's generation changes.

Steps, without any fault: a library client appends 64 MiB to a file with 64 KiB stripe units. A mount calls `utime` on the file every
0.1 s, as a heartbeat. `--control` leaves the heartbeat out.
Expected: the append returns within 30 s.
"""

import os
import threading
import time

from archive_cluster import IS_CONTROL, LibraryClient, run_test
from local_cluster import MIB


def test_append(cluster):
    path, client, is_finished = f"{cluster.mounts[0]}/log", LibraryClient(cluster), threading.Event()
    cluster.check_command("setstripe", "-c", 4, "-S", "64K", path)
    assert client.run_call("open file /log") == "ok"

    def touch_file():
        while not IS_CONTROL and not is_finished.wait(0.1):
            os.utime(path)

    threading.Thread(target=touch_file, daemon=True).start()
    start_time = time.monotonic()
    reply = client.run_call(f"append file x {64 * MIB}", timeout=30)
    seconds, size = time.monotonic() - start_time, os.stat(path).st_size
    is_finished.set()
    return reply == "ok 0", f"expected the append to return within 30 s, actual {reply!r} after {seconds:.1f} s with size {size}"


run_test(test_append)
