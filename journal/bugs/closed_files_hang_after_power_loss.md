# A `touch` made a closed file wait for a dead server after a power loss

**Found by.** An independent tester (a model).

**How it showed.** After a power loss beside one open file, with one server still down, 42 of 60 closed files became unavailable when
their times were set.

**Cause.** A rebooted disk was trusted alone if the file was immutable now, or if its target's check had ended. One open file kept that
check running, and any new generation made a file mutable.

**Fix.** The metadata service records the cluster's epoch at which a file ceases to be sealed. A disk that registered before that has
missed no write.

**Test.** `only_a_file_that_was_unsealed_at_the_power_loss_waits_for_its_other_copy`.

**Cost.** One small row for each file that is opened for writing again.
