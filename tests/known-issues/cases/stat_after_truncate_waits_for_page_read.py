"""After another mount's truncate, `ls -l` waits behind a page read that waits for the tier.

Steps: a file is released, and the tier's directory is renamed. A sendfile of the file on mount 1 waits, as documented. Mount 0 truncates
the file (--control: does not). Expected: `ls -l` on mount 1 returns within 10 s.
"""

import os
import pathlib
import subprocess

from clients_support import start_process
from mount_support import IS_CONTROL, run_test


def send_file(connection, path):
    descriptor = os.open(path, os.O_RDONLY)
    connection.send("opened")
    os.sendfile(os.memfd_create("output"), descriptor, 0, 3000)


def list_directory(_connection, directory):
    subprocess.run(["ls", "-l", directory], stdout=subprocess.DEVNULL, check=True)


def check_listing(cluster):
    cluster.start_cluster("--mounts", "2")
    os.chmod(cluster.directory, 0o755)
    pathlib.Path(f"{cluster.mounts[0]}/file").write_bytes(os.urandom(3000))
    for command in "archive", "release":
        cluster.run_command(command, "stripefs:/file").check_returncode()
    tier_directory = f"{cluster.directory}/nodes/archive"
    os.rename(tier_directory, f"{tier_directory}.hidden")
    reader = start_process(send_file, f"{cluster.mounts[1]}/file")[0]
    reader.recv()
    assert not reader.poll(2), "sendfile has returned without the tier"
    if not IS_CONTROL:
        os.truncate(f"{cluster.mounts[0]}/file", 100)
    lister = start_process(list_directory, cluster.mounts[1])[0]
    has_returned = lister.poll(10)
    os.rename(f"{tier_directory}.hidden", tier_directory)
    lister.recv()
    reader.recv()
    return has_returned, f"ls -l without the tier: expected: it returns; actual: it {'returns' if has_returned else 'waits'}"


run_test(check_listing)
