# A restore that cannot end blocks a rebuild (open)

**Found by.** An independent tester (a model).

**How it showed.** A pool of six domains lost a server while a restore waited for a missing archive object. The file's new writes
stayed without redundancy.

**Cause.** A group of six shards needs a repack in five domains. A repack is a fill, and a file has only one backing at a time.

**Fix.** None. `status` now names the cause. A repack would need frozen objects that are themselves backed, which the stored
record cannot express. A rebuild into an occupied domain would leave most codewords with two fragments there, which one parity
does not survive. Neither was built.

**Test.** The expected-failure test `stuck_restore_blocks_rebuild`.

**Cost.** None.
