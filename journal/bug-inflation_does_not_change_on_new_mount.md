# Three tests of the inflated size time out in a process of their own (open)

**Found by.** 4be5c206, which gave each mount test a process and a cluster of its own.

**How it showed.** `inflated_size_is_invisible_while_writers_run` and `burst_of_opens_keeps_the_inflated_size_invisible` waited 90 s for an
inflated size, and `last_page_keeps_the_writes_that_commit_while_the_inflation_ends` ran for 300 s. In a second run, the same three had not
ended after 30 s. No node logged a warning about it.

**Cause.** Unknown. Each has four threads that write without a pause.

**Fix.** Not fixed. That commit is reverted. In one run of the whole suite after that, the first two passed, and the third had not ended
after 200 s. 34ac6d7c, which precedes all these runs, is not ruled out as the cause.

**Test.** None yet. Apply 4be5c206 and run the tests of `extension`.
