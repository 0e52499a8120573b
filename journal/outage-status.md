# Counting what an outage affects

**Conclusion.** The leader counts degraded objects and unavailable files on demand, from the indexes of the offline targets.

The status added up one stored counter for each offline target. An object with both members offline counted twice, and
nothing told that its file was unreadable.

| Option | Result |
|---|---|
| A stored counter for each combination of targets | Exact for objects, but not for files, which have many objects. It needs a migration of the stored state. Not built. |
| Read every file record of the offline targets | Exact, but decodes a record for each file of a stopped server, every 2 s. Not built. |
| Merge the targets' indexes, and read only records that are in two of them or have work outstanding | Chosen. Any other file has a complete copy online, and the stored counters are exact for it. |

A survey gets a fifth of one core, and a request waits 0.5 s for it. Its duration in a large cluster is not measured.

**A new leader** counts every server as up, so that an election starts no failovers. `server ok-to-stop` and
`server remove` relied on the same flag, and could approve stopping the only running copy. Answers to administrators now
wait for the servers to find the leader, and count the silent ones as down. Reporting them as down at once would raise
an error after every election.

**A wrong guess.** The simulator's checker first expected the needed servers to hold complete members. When two servers
die together, the leader can fail an object over twice before it has noticed both, and then only standbys have the data.
The checker now derives the unavailable files from the layouts before the outage.

**A fault that the checker found** in 2 of about 5,900 seeds. A new leader replaced a dead backup by another dead server,
blamed the live primary for both failed links, and dropped it from the write set. The file then waited for the dead
servers. Links to servers that the leader has not heard from no longer count against a primary.
