# A planned stop of a storage server

**Conclusion.** A server that gets SIGTERM tells the leader, which starts the ordinary failover at once. The longest write
takes 10 to 16 ms, against 542 to 966 ms after SIGKILL.

**Problem.** SIGTERM ended a server as a crash does. Writers to its primaries then waited until the leader had
missed its heartbeats, although the server knew that it was leaving.

**Choice.** The server sends `ReportStop` and exits. The leader counts it as down at once, and the ordinary
failover follows. The flag is only in the leader's memory: after a leader change the stop counts as a crash.

Three storage servers in network namespaces, on tmpfs, in a debug build. One writer sends 4 KiB writes to six
stripes in turn, and one server stops and stays down. The runs alternate.

| Stop | Longest write, in three runs |
|---|---|
| SIGKILL | 548, 966, 542 ms |
| SIGTERM with `ReportStop` | 10, 13, 16 ms |

Moving the primaries away before the exit was not tried: at most those 16 ms are left to gain.

**A wrong guess.** The first rolling-restart test showed a stall of only 201 ms without `ReportStop`, which
suggested that nothing was to gain. It restarted each server at once, so the new registration ended the wait
before the failure detector did. A reboot or a log replay takes longer.
