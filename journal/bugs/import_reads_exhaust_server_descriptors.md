# Reads of unfilled imported files exhaust a server's descriptors (open)

**Found by.** An independent tester (a model).

**Symptom.** With paused fills, a program read the headers of 14,000 imported files on three servers with 4,096 descriptors each. The reads hung while
`status` said `health: ok`, and a later write made a healthy target fail with `Too many open files`.

**Cause,** as read from the source. Each object that was read keeps its source file open until its fill ends (`storage/src/backing/imported.rs`), and
nothing bounds their number. The engine takes `EMFILE` as a failure of the disk.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `import_reads_exhaust_server_descriptors`.
