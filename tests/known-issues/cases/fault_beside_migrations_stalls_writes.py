"""A server's pause stalls the writes of a file that is migrated on saturated links.

Steps: 512 writers on four mounts saturate eight servers with 2 s of writes, beside eight appenders.
Their file is restriped and migrated continuously. Then a server is paused. --control omits that fault.
Expected: each call returns within 5 s.
"""

import sys

from stall_support import run_fault_benchmark

sys.exit(run_fault_benchmark("server-paused", "--migrate"))
