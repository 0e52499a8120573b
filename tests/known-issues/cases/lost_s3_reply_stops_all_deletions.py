"""The deletion of archive copies awaits each batch, so one unanswered request stops it for 300 s.

Steps: delete two archived and changed files, one after the other. The S3 service never answers the first deletion.
Expected: the second file's copy is deleted within 60 s. --control answers every request.
"""

import os
import time

from clients_support import poll_condition, wait_until
from local_cluster import write_file
from mount_support import MIB, run_test
from s3_mock import S3Mock


def check_deletions(cluster):
    service = S3Mock()
    service.start_cluster(cluster)

    def create_archived_file(name, length):
        """Return the keys of its copy."""
        old_keys, path = set(service.objects), f"{cluster.mounts[0]}/{name}"
        write_file(path, b"A" * length)
        cluster.run_checked("archive", path)
        write_file(os.open(path, os.O_WRONLY), b"B")
        return {key for key in set(service.objects) - old_keys if key.split("/")[2].isdigit()}

    def delete_file(name):
        os.unlink(f"{cluster.mounts[0]}/{name}")
        time.sleep(1)
        cluster.run_checked("trash", "empty", "stripefs:/")

    create_archived_file("first", MIB)
    keys = create_archived_file("second", 20 * MIB)
    service.is_reply_lost = lambda request: request.operation in ("POST", "DELETE")
    delete_file("first")
    wait_until(lambda: service.lost_requests, 30)
    delete_file("second")
    is_deleted = poll_condition(lambda: not keys & set(service.objects), 60)
    return is_deleted, f"the second copy: expected: 0 objects; actual: {len(keys & set(service.objects))} objects"


run_test(check_deletions)
