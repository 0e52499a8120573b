# Readers of released files stalled other clients

**Found by.** An independent tester (a model).

**How it showed.** An overwrite of an online file took 16 s.

**Cause.** Each read kept its reply's share of the server's memory while it waited for the tier.

**Fix.** A read of over 4 KiB waits only 20 ms for the tier. The server then names a byte that it is fetching. The client waits
with a read of that byte, which needs no credit, and repeats its own. A chunk that cannot be stored is kept until that read
returns.

**Test.** `a_large_read_is_not_held_while_the_tier_is_slow`.

**Cost.** Two more round trips for a read that waits over 20 ms.
