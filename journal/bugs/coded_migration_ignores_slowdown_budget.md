# Moves of shards ignore the slowdown budget

**Found by.** An independent tester (a model).

**Symptom.** Writers fell from 32 to 9 MiB/s when their coded file moved to slow servers, without a back-off.

**Cause.** The policy measured only replicas, which hold just references. A shard's destination takes the writes from the start, and nothing
but an abort returned them.

**Fix.** Primaries report their recent rate of coded writes. The policy treats moving shards as a mirror phase with that baseline. A
back-off makes each origin the location again and keeps the destination as a source, so the retry keeps what was copied.

**Test.** `a_back_off_returns_new_fragments_to_their_origins_until_the_writes_end` and
`a_backed_off_move_of_shards_survives_a_cancel_a_new_leader_and_a_lost_server`, which failed without the fix.

**Cost.** Each try slows the writers for 4 s, and costs two generations. Writers that start during a move, or a new leader, have no earlier
rate to compare with, so that move does not back off.
