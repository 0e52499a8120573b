"""The automatic repack of a checkpoint in a nearly full pool takes space instead of freeing it.

Steps: each of 32 ranks writes one contiguous segment in records of 100,000 bytes. Fill the pool to 97%, and close the file.
Expected: the pool does not grow. With --control the ranks' records are interleaved.
"""

from mount_support import IS_CONTROL, run_test
from space_support import SMALL_RECORD_SIZE, check_repack_in_full_pool

RANK_COUNT, RANK_RECORD_COUNT = 32, 188
OFFSETS = range(0, RANK_COUNT * RANK_RECORD_COUNT * SMALL_RECORD_SIZE, SMALL_RECORD_SIZE)


def list_offsets(rank):
    return OFFSETS[rank::RANK_COUNT] if IS_CONTROL else OFFSETS[rank * RANK_RECORD_COUNT :][:RANK_RECORD_COUNT]


def check_repack(cluster):
    return check_repack_in_full_pool(cluster, [list_offsets(rank) for rank in range(RANK_COUNT)], late_rank_count=2)


run_test(check_repack, timeout=360)
