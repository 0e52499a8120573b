"""Helpers for cases on space: small disks, checkpoints of small records, and nearly full pools."""

import errno
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from fault_cluster import run_program
from local_cluster import generate_bytes
from mount_support import MIB

SMALL_RECORD_SIZE = 100_000
RANDOM_BYTES = generate_bytes(1, 8 * MIB)


def move_to_small_disks(cluster, names, size_mib):
    """Restart the nodes `names`, each with its data on an ext4 image of `size_mib`."""
    cluster.run_checked("cluster", "stop", *names)
    for name in names:
        directory = f"{cluster.directory}/nodes/{name}/data" + ("/0" if name.startswith("storage") else "")
        image_path, original_path = (f"{cluster.directory}/{name}.{suffix}" for suffix in ("image", "original"))
        run_program("mkfs.ext4", "-q", "-b", 4096, "-m", 0, "-N", 4096, "-J", "size=16", image_path, f"{size_mib}M")
        shutil.move(directory, original_path)
        os.mkdir(directory)
        run_program("mount", "-o", "loop", image_path, directory)
        run_program("cp", "-a", f"{original_path}/.", directory)
    cluster.run_checked("cluster", "start", *names)
    cluster.run_checked("wait")


def set_repack_age(cluster, seconds):
    names = cluster.get_process_ids("meta")
    cluster.run_checked("cluster", "stop", *names)
    for name in names:
        with open(f"{cluster.directory}/nodes/{name}/stripefs.toml", "a") as file:
            file.write(f"repack_age_seconds = {seconds}\n")
    cluster.run_checked("cluster", "start", *names)
    cluster.run_checked("wait")


def write_records(path, offsets_by_rank, record_size=SMALL_RECORD_SIZE, late_rank_count=0):
    """Write from one thread for each rank, and return the open descriptors. Late ranks write alone, so their records stay inline."""
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT) for _ in offsets_by_rank]
    os.ftruncate(descriptors[0], max(map(max, offsets_by_rank)) + record_size)

    def run_rank(rank):
        for offset in offsets_by_rank[rank]:
            os.pwrite(descriptors[rank], RANDOM_BYTES[rank : rank + record_size], offset)

    with ThreadPoolExecutor(len(descriptors)) as executor:
        list(executor.map(run_rank, range(late_rank_count, len(descriptors))))
    for rank in range(late_rank_count):
        run_rank(rank)
    return descriptors


def start_cluster_with_checkpoint(cluster, record_size):
    """Fill about 85% of six servers with one file, of which each of 32 ranks writes one contiguous segment."""
    cluster.start_cluster("--servers", 6, "--mounts", 1, "--capacity", "220M", "--bandwidth-limit", 30)
    segment_size = 18 * MIB // record_size * record_size
    offsets_by_rank = [range(rank * segment_size, (rank + 1) * segment_size, record_size) for rank in range(32)]
    for descriptor in write_records(f"{cluster.mounts[0]}/checkpoint", offsets_by_rank, record_size):
        os.close(descriptor)
    cluster.run_checked("wait", "--quiescent", "--timeout", 50)


def check_repack_in_full_pool(cluster, offsets_by_rank, late_rank_count):
    """Write a file, fill the pool to 97% with others, and close the file, which starts its repack. The pool must not grow."""
    cluster.start_cluster("--servers", 12, "--targets", 2, "--mounts", 1, "--capacity", "100M", "--bandwidth-limit", 40)
    mount = cluster.mounts[0]
    descriptors = write_records(f"{mount}/records", offsets_by_rank, late_rank_count=late_rank_count)
    time.sleep(2)
    # The sweep after a seal frees the fragments of hedged writes, so one filler does not keep the pool full.
    for index in range(3):
        with open(f"{mount}/filler-{index}", "wb", buffering=0) as file:
            file.truncate(4096 * MIB)
            while (usage := os.statvfs(mount)).f_bavail > usage.f_blocks * 0.03:
                file.writelines(RANDOM_BYTES for _ in range(max(1, min(16, usage.f_bavail * usage.f_frsize // (64 * MIB)))))
                time.sleep(1)
            file.truncate()
        time.sleep(14)
    start_mib = cluster.get_stored_mib()
    for descriptor in descriptors:
        os.close(descriptor)
    time.sleep(40)
    growth_mib = cluster.get_stored_mib() - start_mib
    return growth_mib <= 32, f"the idle pool: expected: no growth; actual: it grew by {growth_mib} MiB"


def write_until_full(descriptor, record, max_record_count):
    """Return the number of records that were written before any ENOSPC."""
    for record_count in range(max_record_count):
        try:
            os.write(descriptor, record)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
            return record_count
    return max_record_count
