"""Every call sees every change that returned before it began, on any mount.

Steps: mount 0 has a file open, and reads its ACL through the descriptor. Mount 1 (--control: mount 0) removes a user's entry. After 3 s,
mount 0 reads the ACL through the descriptor again.
Expected: the new ACL.
"""

import os
import struct
import time

from mount_support import IS_CONTROL, run_test

ACL_ATTRIBUTE, UNDEFINED_ID = "system.posix_acl_access", 0xFFFFFFFF


def encode_acl(user_ids):
    entries = [
        (1, 6, UNDEFINED_ID),
        *((2, 4, user_id) for user_id in user_ids),
        (4, 0, UNDEFINED_ID),
        (16, 4, UNDEFINED_ID),
        (32, 0, UNDEFINED_ID),
    ]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def list_acl_users(descriptor):
    return [user_id for tag, _, user_id in struct.iter_unpack("<HHI", os.getxattr(descriptor, ACL_ATTRIBUTE)[4:]) if tag == 2]


def check_acl(cluster):
    cluster.start_cluster("--mounts", "2")
    descriptor = os.open(f"{cluster.mounts[0]}/output", os.O_CREAT | os.O_RDONLY)
    os.setxattr(descriptor, ACL_ATTRIBUTE, encode_acl([1001, 1002]))
    assert list_acl_users(descriptor) == [1001, 1002]
    os.setxattr(f"{cluster.mounts[0 if IS_CONTROL else 1]}/output", ACL_ATTRIBUTE, encode_acl([1001]))
    time.sleep(3)
    user_ids = list_acl_users(descriptor)
    return user_ids == [1001], f"users in the ACL from fgetxattr: expected: [1001]; actual: {user_ids}"


run_test(check_acl)
