"""A client with 50 ms of delay has writes of over 5 s on saturated links.

Steps: 512 writers on four mounts saturate eight servers with 2 s of writes, beside eight appenders.
Then one mount's link gets 50 ms of delay each way. --control omits that fault.
Expected: each call returns within 5 s.
"""

import sys

from stall_support import run_fault_benchmark

sys.exit(run_fault_benchmark("client-delayed"))
