"""While the tier answers other requests, an unanswered GET is repeated only after 60 s.

Steps: read a released file while another is restored at 1 MiB/s. The S3 service never answers the first GET of its chunk.
Expected: the read takes under 15 s. --control answers every request.
"""

import os
from pathlib import Path

from fault_cluster import call_with_timeout
from local_cluster import generate_bytes, write_file
from mount_support import MIB, run_test
from s3_mock import S3Mock


def check_read(cluster):
    service, directory = S3Mock(), f"{cluster.mounts[0]}/run"
    service.start_cluster(cluster, "--mounts", 2, "--capacity", "200M")
    os.mkdir(directory)
    cluster.run_checked("setstripe", "-c", 3, "-S", "1M", f"{directory}/other")
    for name, length in (("input", MIB), ("other", 80 * MIB)):
        write_file(f"{directory}/{name}", generate_bytes(name, length))
        cluster.run_checked("archive", f"{directory}/{name}")
    cluster.run_checked("release", directory)
    cluster.run_checked("restore", "--detach", "-W", 1, f"{directory}/other")
    service.is_reply_lost = lambda request: request.operation == "GET" and request.key.endswith("/0/1/0")
    outcome, error, _ = call_with_timeout(lambda: Path(cluster.mounts[1], "run/input").read_bytes() and None, 15)
    assert service.lost_requests, "the chunk was not requested"
    return outcome == "ok", f"the read: expected: ok; actual: {error or outcome}"


run_test(check_read)
