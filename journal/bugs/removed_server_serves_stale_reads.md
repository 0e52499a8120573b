# A removed server kept serving old bytes

**Found by.** An independent tester (a model).

**How it showed.** The only member of a read-only write set was cut off from the other nodes, and removed with `--force`. A mount that
still reached it read old bytes after another mount's `fsync`.

**Cause.** A removal waives the fence of a read-only write set, and a write set of one needs no confirmation. The process learned of
its removal only from a heartbeat.

**Fix.** The primary of a read-only write set serves reads only for 8 s after an accepted heartbeat. A failover that cannot fence it
waits until 12 s after the last one. The same holds for a server that registers at another address.

**Test.** `a_removed_server_serves_no_read_after_a_later_write`.

**Cost.** With neither a spare failure domain nor a metadata majority, reads wait after 8 s. A server cannot tell that outage from its
own partition.
