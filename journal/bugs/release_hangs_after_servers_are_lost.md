# `release` hung for an archived file whose servers were lost

**Found by.** An independent tester (a model).

**How it showed.** The file gave `EIO` although it had a verified copy.

**Cause.** The release asked each object for its last append, and needed each to commit the freeze.

**Fix.** It drops the lost objects in the same command.

**Test.** `a_release_recovers_an_archived_file_whose_servers_are_lost`.

**Cost.** None.
