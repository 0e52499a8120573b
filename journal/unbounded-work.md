# Unbounded work

A review of the source by a model listed work that grows with its input. Only the linked entries were measured; the other verdicts are from the source.

| Input | Verdict |
|---|---|
| A session with many locks ends | [Fixed](bugs/ending_session_with_many_locks_stalls_changes.md) |
| A deep tree | [Fixed, with a limit](deep-trees.md) |
| An invalid stored record | [Fixed](bugs/invalid_record_aborts_each_leader.md), except for a row that does not decode |
| 256 wide files in one deletion | Fixed: a command ends with the file that reaches 4,096 replicas and shards. |
| Millions of files leave the trash | Each batch no longer shifts the queue. Open: eviction does not wait for deletion. Waiting for a short queue was not built, because removals that enter the trash share it, and would starve the eviction. |
| The same in a full pool | Open: each write that lacks space copies the list of unlinked files. It needs a running sum for each pool. |
| An unlink of one of 65,000 links under a quota | Struck. It reads a stored charge for each link, and no ancestors, and only if the links lie in different trees. |
| `status` with a lost pool | Struck. The survey holds only the IDs, and runs in the background on a fifth of a core. |
| Millions of open files | Open, and not measured: a new leader loads them all before it serves. |
| 1,024 shards | Open: each change rewrites the whole record, and each layout has all routes. |
| A slow leader | See [the limit of the calls in flight](bugs/overloaded_leader_gets_more_requests.md). |
| A directory of millions of names | Open: `import` and `trash list -r` hold them in the command's own memory. |
| 1,024 concurrent imports | Open: each polls its 256 fills. Only an administrator starts one. |
| Counters that wrap in the release build | Open: `file_count` and `retired_replica_count`. No path to it is known. |
