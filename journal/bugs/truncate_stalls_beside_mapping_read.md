# A truncate and two reads through a mapping waited 56 s

**Open.** The fault harness found it once, in 30 minutes and 6.2 million calls on mixed versions, on a machine that was also compiling.

A truncate of one file to 2,048 bytes and two reads of that file's mapping, all on one mount, took 52 to 56 s. The mount logged nothing, and other files were
served. They began 2.6 s after a fault that starved the leader, and 1.2 s before a server lost its disk. By the run's record of faults, the mount still ran 0.4.0.
The cause is unknown, so this release may have it too.

The run had no other violation. It was `stripefs-harness run --seconds 1800 --seed 1 --previous-binary` at the commit "Restore the simulator's determinism, and correct three tests".

[Two racing truncates](racing_truncates_hang_page_fault.md) gave the same signs, and are fixed. But 0.4.0 passes that reproducer, so this stays open.
