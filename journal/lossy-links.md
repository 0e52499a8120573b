# A slow link that drops packets

**Conclusion.** Each packet carries the time of its write. A server counts as backlogged while the file data of most of its senders is late.

**Problem.** With one of 12 servers at 20 Mbit/s, the rule for late heartbeats found it only after 30 s. That link has a short queue, so the
backlog is in the senders' sockets, and heartbeats have their own connection.

Reproduced in a network namespace: 8 servers on tmpfs, `htb` at 20 Mbit/s with a queue of 100 KB before one server's port, and 256 writers of
47,008 bytes on 3 mounts, for 1.5 GiB or 20 s. These are development builds on a loaded machine.

| Rule | Runs that found the server | MiB/s | Slowest write |
|---|---|---|---|
| Heartbeats only | 0 of 2 | 20, 24 | 3.5 to 6.9 s |
| Three quarters of the senders show 300 ms | 4 of 6 | 21 to 403 | 2.0 to 3.8 s |
| Three quarters show 50 ms, and one 300 ms | 6 of 6, after 1.8 to 3.2 s | 265 to 316 | 1.1 to 2.5 s |
| The same without a slow link | 0 of 3 | 469 to 478 | 0.13 s |

The first threshold failed because TCP shares such a link unevenly: one sender's median delay was 51 ms, and another's 358 ms.

One late sender does not suffice, even if it is a server: its own link may be the slow one. Its backup would then be suspected too, and two
suspects cancel each other. Replies are not measured, so a link that is congested only by reads is still left to the heartbeats.
