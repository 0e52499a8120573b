"""A refused write to a damaged file marks its archive copy as dirty, so that `release` cannot recover it.

Steps: a closed file is archived. Both of its servers are stopped and removed. A write of one byte gets EIO (--control: is not attempted).
The operator runs `release`.
Expected: the file has the content of its archive copy.
"""

import errno
import re
import time
from pathlib import Path

from joined_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    finish_test,
    generate_bytes,
    write_file,
)

CONTENT = generate_bytes(1, MIB)

cluster = Cluster(server_count=4, metadata_flags=("--squash-root", "false"))
cluster.configure_tier()
path = f"{cluster.mount}/file"
assert write_file(path, CONTENT) == "ok"
cluster.check_command("archive", path)
time.sleep(5)
indexes = re.search(r"(\d) \(primary\), (\d) \(backup\)", cluster.check_command("getstripe", path).stdout).groups()
for index in indexes:
    cluster.stop_node(f"s{index}")
for index in indexes:
    cluster.check_command("server", "remove", "--force", f"s{index}")
time.sleep(3)
if not IS_CONTROL:
    assert write_file(path, b"x") == "Input/output error"
cluster.run_command("archive-state", "stripefs:/file")
status = cluster.run_command("release", "stripefs:/file", timeout=20).returncode
try:
    actual = "ok" if Path(path).read_bytes() == CONTENT else "wrong content"
except OSError as error:
    actual = errno.errorcode[error.errno]
finish_test(actual == "ok", "release exits with 0, and the read is ok", f"release exits with {status}, and the read is {actual}")
