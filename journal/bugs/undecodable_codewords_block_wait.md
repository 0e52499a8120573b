# Undecodable codewords kept `wait` from returning

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** Two fragments in each of 20 or more codewords of a 4+1 file had a bad block. After one read, `wait` said "has damaged replicas" without end, and
the idle cluster took 50 to 74% of a core.

**Cause.** Each read of a corrupt fragment, including those of the other shards' syncs, marked its target as repairable. Only whole copies knew of bytes that no
other disk has. Each check also reported the fragment again, which kept the leader repeating the syncs every 5 s.

**Fix.** A sync records the stored fragments that it can neither copy nor decode. Their damage counts as unrepairable, and is not reported again. The leader's
periodic scan repeats the sync while a disk may still supply them.

**Test.** `the_fragments_of_undecodable_codewords_do_not_count_as_repairable`.

**Cost.** 24 bytes of memory for each such fragment, until its shard is intact.
