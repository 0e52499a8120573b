# A repack between two restores loses a write

**Found by.** An independent tester (a model), by reading, and then on real processes.

**Symptom.** A restore lacks both servers with an object's last write, and continues a stale replica. No program uses the file. A repeated restore with all servers
lists it as `outdated`, and it lacks that write. If no cluster has run in between, the file is `rebuilt` and whole. 0.4.0 loses the write too.

**Cause.** The lost servers leave too few failure domains, so the first restore's cluster repacks the file. The returned replicas refer to the old codewords, which that repack deletes.

**Partial fix.** Sweeps kept the fragments of earlier branches, but the frees after each rewritten range did not. Now they do
(`a_fragment_of_an_earlier_branch_is_not_freed`). That covers a group which has lost more shards than it has parities, since its unreadable codewords keep it in the layout.

**Fix.** If every codeword is readable, the recode ends and drops the group. A shard's move also drops a location, and copies only the fragments that the branch refers to.
So the rule is where replicas are retired: a doubtful file's shard location that the restore has found leaves the record, but is not queued for deletion.
It joins the unreferenced replicas that a restore already keeps until `fsck --repair`, so it needs no new state. It takes effect with cluster version 5.

These alternatives were compared on paper:

| Alternative | Cost |
|---|---|
| Repack no doubtful file until it is written | It stays without redundancy, and blocks `wait` and drains, although the restore may never be repeated. |
| Keep the emptied group in the record | It needs a group state that repairs, drains and `status` ignore, and does not cover moves. |
| Let the repeated restore take a deleted range from the branch | It needs proof that both histories had the same bytes there, and the branch lacks the codewords of the absent writes. |

**Test.** `a_repack_after_a_doubtful_restore_keeps_the_shards_that_absent_replicas_refer_to`.
