# A restore called intact files outdated

**Found by.** An independent tester (a model).

**How it showed.** The metadata was lost during the rebuild after `server remove`. With `--removed`, up to 1,006 of 1,500 files
lost their names.

**Cause.** Only `--lost` servers counted as lost domains, so an absent member looked like proof of a later write set.

**Fix.** Each disk's label has the leader's summary of which servers hold referenced replicas, or have lost some. An absent server
with data and a disk that was not rebuilt yet count as lost domains, whatever the flag. The label also has the server's disk
count, so a missing disk is noticed. A coded group with data that lacks more shards than it has parities is `damaged` in every
case.

**Test.** `a_removed_server_is_a_lost_domain_unless_it_was_empty`. A test with two real servers passed without the fix, because
the write set shrank at once, and was dropped.

**Cost.** One byte for each server in every heartbeat's reply.
