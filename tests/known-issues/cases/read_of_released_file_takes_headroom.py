"""With only headroom left, reads and overwrites succeed, all data stays readable, and restores serve reads.

Steps, without any fault: on 4 targets of 200 MiB, archive and release a file of 120 MiB and one of 1 KiB. Write a live file of
270 MiB, which leaves the pool nearly full. Read the large released file once. Then overwrite parts of the live file, and read the
small released file. `--control` does not read the large file.
Expected: every overwrite and both reads succeed.
"""

import os
import time

from archive_cluster import IS_CONTROL, run_test
from local_cluster import (
    KIB,
    MIB,
    call_with_timeout,
    generate_bytes,
    read_file,
    write_file,
)


def test_headroom(cluster):
    mount, content = cluster.mounts[0], generate_bytes(1, 120 * MIB)
    for name, data in [("large", content), ("small", content[:KIB])]:
        write_file(f"{mount}/{name}", data)
        cluster.release_file(f"{mount}/{name}")
    time.sleep(5)
    descriptor = os.open(f"{mount}/live", os.O_RDWR | os.O_CREAT)
    for index in range(270):
        os.pwrite(descriptor, content[:MIB], index * MIB)
    time.sleep(2)
    cluster.run_command("df", "-h")
    large_read = ("ok", True) if IS_CONTROL else call_with_timeout(lambda: read_file(f"{mount}/large") == content, 40)[:2]
    time.sleep(8)
    cluster.run_command("df", "-h")
    cluster.run_command("archive-state", mount)
    overwrites = [call_with_timeout(lambda: os.pwrite(descriptor, content[-MIB:], index * MIB), 8) for index in range(0, 270, 27)]  # noqa: B023
    errors = [str(value or outcome) for outcome, value, _ in overwrites if outcome != "ok"]
    small_read = call_with_timeout(lambda: read_file(f"{mount}/small") == content[:KIB], 20)[:2]
    return (
        not errors and large_read == small_read == ("ok", True),
        f"expected no error, actual {len(errors)} of 10 overwrites failed {errors[:1]}, reads {large_read} and {small_read}",
    )


run_test(test_headroom, "--capacity", "200M")
