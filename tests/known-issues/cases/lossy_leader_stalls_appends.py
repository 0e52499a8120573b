"""Appends on saturated links take over 5 s while the metadata leader loses packets.

Steps: 512 writers on four mounts saturate eight servers with 2 s of writes, beside eight appenders.
Then the leader loses 20% of its packets. --control omits that fault.
Expected: each call returns within 5 s.
"""

import sys

from stall_support import run_fault_benchmark

sys.exit(run_fault_benchmark("leader-lossy"))
