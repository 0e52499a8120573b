# Reads of unfilled imported files exhaust a server's descriptors

**Found by.** An independent tester (a model).

**Symptom.** With paused fills, a program read the headers of 14,000 imported files on three servers with 4,096 descriptors each. The reads hung while
`status` said `health: ok`, and a later write made a healthy target fail with `Too many open files`.

**Cause.** Each object that was read keeps its source file open until its fill ends (`storage/src/backing/imported.rs`), and
nothing bounds their number. The engine takes `EMFILE` as a failure of the disk.

**Fix.** A server caches at most 256 source files, each for at most 2 s, and opens further ones for each access. A close runs on the source's threads,
since it can hang too. The engine waits up to 10 minutes for a descriptor where it creates or opens a file to write, instead of failing the target.

**Result.** All 14,000 headers were read, with 66 to 167 source files open afterwards.

**Test.** `reads_of_unfilled_files_keep_no_source_file_open_for_long`, `all_sources_together_cache_a_bounded_number_of_files`, and
`only_a_lack_of_descriptors_is_awaited`, which covers only the loop.

**Cost.** One more open of a large file every 2 s, or one for each chunk while the cache is full.
