"""Some faults of a server's link stall a call for over 5 s on saturated links.

Steps: 512 writers on four mounts saturate eight servers with 2 s of writes, beside eight appenders.
Then a server's link drops all large packets, three times. --control omits that fault.
Expected: each call returns within 5 s.
"""

import sys

from stall_support import run_fault_benchmark

sys.exit(run_fault_benchmark("server-wrong-mtu", "--repeat-count=3"))
