# Small records on hard disks

[disk-scheduler.md](disk-scheduler.md) has replaced the windows described here. The bands remain.

**Conclusion.** Read-ahead now covers inline records, and copies and the scrub follow the log. A restart read of 47 KB records went from 3% of the
disk's rate to 44 to 59%, and a drain's source is 79 to 86% efficient. **A whole drain reaches only 32 to 48%**, against a goal of 70%.

The disks are six models (6 ms a seek or flush, 210 MiB/s, no reordering) under XFS, on an 8-core virtual machine. 64 threads wrote their segments of a
1.5 GiB file, and every read was verified. Some runs shared the machine with the simulator.

## Inline records of 47,008 bytes, on one stripe

MiB/s and the slowest read of 1 MiB, in single runs unless stated:

| | 64 readers | 16 readers | 16 at random | Drain |
|---|--:|--:|--:|--:|
| Before | 6; 13.6 s | 5; 13.6 s | 6; 6.2 s | 7 |
| Windows of the log | 128; 1.5 s | 25; 2.6 s | 7; 3.6 s | 48 |
| With copies in bands of versions | | | | 67 |
| With a fixed charge for a late prefetch | 120; 1.2 s | 23; 5.0 s | 7; 3.5 s | 71 |
| With a charge by the read's size, three runs | 109-123; 1.1 s | 27-34; 3.3 s | 5-6; **6.6 s** | 68-76 |
| With at most 3 windows per request (chosen), three runs | 92-123; 3.8 s | 17-27; 3.8 s | 7-8; 3.8 s | |

In the slowest of the last three runs, the controller avoided one healthy disk.

- A request no longer queues its 22 seeks at once. 16 random readers still need 2.2 s for theirs, so the aim of 2.5 s is at the disk's limit.
- The rule first observes which windows would have paid. The previous one began with 12 speculative windows, which halved random reads.
- Windows alone need the whole object in the page cache. Bands need 16 MiB. The source indexes 131,072 versions per pass over its extents,
  because a pass for each band would be quadratic.
- The scrub shares that code and the simulator covers it, but its rate on the model was not measured.

**Why drains miss.** Of 21.5 s, the source was busy for 8.9 s, against a minimum of 7.3. The one destination was busy for 15.9 s, because it flushes
every 4 MiB, and XFS turns that into two flushes and two seeks. The two hardly overlap, since the destination's window is smaller than a band. Two
destinations gave 94 MiB/s. Larger flushes are the next step, but lengthen the wait of programs' writes.

## Coded records

Three alternating runs of 1 MiB records, with the fixed charge:

| MiB/s | 5b332e5, two copies | 4+1 |
|---|---|---|
| 64 readers | 267, 265, 227 | 445, 420, 330 |
| With a server stopped | 138, 129, 132 | 476, 390, 353 |
| One reader | 278, 304, 193 | 241, 239, 210 |
| A twelfth at random | 206, 210, 187 | 206, 205, 199 |
| A third at random | 216, 216, 193 | 201, 194, 181 |
| Drain, by the server's bytes | 103, 103, 57 | 72, 100, 73 |

One run with the charge by size, beside the simulator, gave 292, 335, 238, 189, 175 and 88. Without a charge, a third at random gave 156 and 167, and read 3.6 times its bytes. One reader has 86% of the old median, which misses the goal of 90%.
The drain's source spent 1 to 2.2 s of its 3 to 4.5 s in seeks.

Records of 47 KB in shared codewords gave 467 MiB/s to 64 readers, and no read took over 1 s. Draining one of their six servers rewrote the file at
26 MiB/s of that server's bytes, and at 12 with one stripe, bound by the destinations' flushes.
