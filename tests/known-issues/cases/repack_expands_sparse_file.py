"""The automatic repack of a file with holes between its small records stores each record as three whole copies.

Steps: 48 ranks write records of 100,000 bytes at multiples of 128 KiB. Fill the pool to 97%, and close the file.
Expected: the pool does not grow. --control leaves no holes.
"""

from mount_support import IS_CONTROL, run_test
from space_support import SMALL_RECORD_SIZE, check_repack_in_full_pool

RANK_COUNT, STRIDE = 48, SMALL_RECORD_SIZE if IS_CONTROL else 128 << 10
OFFSETS = range(0, 4000 * STRIDE, STRIDE)


def check_repack(cluster):
    return check_repack_in_full_pool(cluster, [OFFSETS[rank::RANK_COUNT] for rank in range(RANK_COUNT)], late_rank_count=4)


run_test(check_repack, timeout=360)
