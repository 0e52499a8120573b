# A slow tier stalled reads of online files

**Found by.** An independent tester (a model).

**How it showed.** A read on the same mount took 11 s.

**Cause.** Each read kept its credit of the client's receive window while the server waited for the tier.

**Fix.** The same as for [the server's memory](released_file_readers_stall_other_clients.md).

**Test.** `a_large_read_is_not_held_while_the_tier_is_slow`.

**Cost.** None.
