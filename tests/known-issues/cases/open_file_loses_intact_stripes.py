"""A file that is open for writing when it loses an object loses the access to its intact stripes too.

Steps: a file is striped over four servers, and stays open (--control: is closed). Both servers of one object are killed and removed.
Expected: after the close, a read of another object succeeds.
"""

import errno
import os
import re
import signal

from joined_cluster import IS_CONTROL, MIB, Cluster, finish_test, wait_until

CONTENT = b"a" * MIB


def close_and_wait_for_seal():
    open_generation = get_generation()
    os.close(descriptor)
    assert wait_until(lambda: get_generation() > open_generation, 60)


def get_generation():
    return cluster.query_json("getstripe", "stripefs:/file")["generation"]


def read_first_block():
    try:
        with open(path, "rb", buffering=0, opener=lambda name, flags: os.open(name, flags | os.O_DIRECT)) as file:
            return "ok" if file.read(4096) == CONTENT[:4096] else "wrong content"
    except OSError as error:
        return errno.errorcode[error.errno]


cluster = Cluster(server_count=4, metadata_flags=("--squash-root", "false"))
path = f"{cluster.mount}/file"
cluster.check_command("setstripe", "-c", 4, "-S", "64K", path)
descriptor = os.open(path, os.O_WRONLY)
assert os.write(descriptor, CONTENT) == MIB
if IS_CONTROL:
    close_and_wait_for_seal()
assert read_first_block() == "ok"
write_sets = [set(pair) for pair in re.findall(r"(\d) \(primary\), (\d) \(backup\)", cluster.check_command("getstripe", path).stdout)]
lost_servers = [f"s{index}" for index in next(members for members in write_sets if members != write_sets[0])]
for name in lost_servers:
    cluster.stop_node(name, signal.SIGKILL)
for name in lost_servers:
    cluster.check_command("server", "remove", "--force", name)
if not IS_CONTROL:
    close_and_wait_for_seal()
actual = read_first_block()
finish_test(actual == "ok", "the read of the intact stripe returns ok", actual)
