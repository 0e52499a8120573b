# A test's old access time is updated by the leader's first sweep

**Found by** a run of the tests on overloaded CPUs, in which `a_restore_suspends_the_rules_and_counts_as_a_use_of_every_file` failed in its set-up.

**Cause,** by the source. The test set the time through an open descriptor, about when a new leader first updates the access times of open files.

**Fix.** It creates the file and sets the time without opening it.
