"""A change of the metadata leader stalls mounts that have thousands of files open with O_APPEND.

Steps: four mounts each write 6,400 files with O_APPEND, and keep them open. Then the leader is killed. --control omits that fault.
Expected: each call returns within 5 s.
"""

import sys

from stall_support import run_fault_benchmark

sys.exit(run_fault_benchmark("leader-killed", "--open-file-count=6400", "--open-for-append", "--writer-count=16"))
