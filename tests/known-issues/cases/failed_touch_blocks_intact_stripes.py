"""A failed `touch` of a file with a lost object makes its intact stripes unreadable too.

Steps: a closed file is striped over four servers. Both servers of one object are stopped and removed. Another object is still readable.
A user runs `touch` on the file (--control: does not).
Expected: `stat` and the read of the intact object still succeed.
"""

import errno
import os
import re
import subprocess
import time

from joined_cluster import IS_CONTROL, MIB, Cluster, finish_test, wait_until

CONTENT = b"a" * MIB


def get_generation():
    return cluster.query_json("getstripe", path)["generation"]


def read_first_block():
    try:
        with open(path, "rb", buffering=0, opener=lambda name, flags: os.open(name, flags | os.O_DIRECT)) as file:
            return "ok" if file.read(4096) == CONTENT[:4096] and os.stat(path).st_size == MIB else "wrong content"
    except OSError as error:
        return errno.errorcode[error.errno]


cluster = Cluster(server_count=4, metadata_flags=("--squash-root", "false"))
path = f"{cluster.mount}/file"
cluster.check_command("setstripe", "-c", 4, "-S", "64K", path)
with open(path, "r+b", buffering=0) as writer:
    assert writer.write(CONTENT) == MIB
    open_generation = get_generation()
# The seal starts a generation, and a read waits for its end.
assert wait_until(lambda: get_generation() > open_generation, 60)
assert read_first_block() == "ok"
write_sets = [set(pair) for pair in re.findall(r"(\d) \(primary\), (\d) \(backup\)", cluster.check_command("getstripe", path).stdout)]
lost_servers = [f"s{index}" for index in next(members for members in write_sets if members != write_sets[0])]
for name in lost_servers:
    cluster.stop_node(name)
for name in lost_servers:
    cluster.check_command("server", "remove", "--force", name)
time.sleep(3)
assert read_first_block() == "ok"
if not IS_CONTROL:
    subprocess.run(["touch", path], check=False)
time.sleep(10)
actual = read_first_block()
finish_test(actual == "ok", "the read of the intact stripe returns ok", actual)
