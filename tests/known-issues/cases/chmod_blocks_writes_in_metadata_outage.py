"""Without a metadata majority, I/O to open files' existing objects continues.

Steps: write a file, and kill two of three metadata replicas. One thread calls `fchmod` (--control: none does).
Expected: another thread's overwrite returns.
"""

import os
import threading
from pathlib import Path

from clients_support import wait_until
from mount_support import IS_CONTROL, run_test


def check_write(cluster):
    cluster.start_cluster("--servers", "3", "--mounts", "1")
    descriptor = os.open(f"{cluster.mounts[0]}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"old")
    cluster.run_command("cluster", "kill", "meta-0", "meta-1").check_returncode()
    if not IS_CONTROL:
        thread = threading.Thread(target=os.fchmod, args=(descriptor, 0o640), daemon=True)
        thread.start()
        wait_until(lambda: Path(f"/proc/{thread.native_id}/syscall").read_text().split()[1:3] == [hex(descriptor), hex(0o640)])
    writer = threading.Thread(target=os.pwrite, args=(descriptor, b"new", 0), daemon=True)
    writer.start()
    writer.join(6)
    return not writer.is_alive(), f"the write: expected: a return within 6 s; actual: {'timeout' if writer.is_alive() else 'a return'}"


run_test(check_write)
