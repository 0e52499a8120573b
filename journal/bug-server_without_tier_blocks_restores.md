# One server without the tier blocked restores

**Found by.** An independent tester (a model).

**How it showed.** Reads of most released files hung, although four of five servers could reach the tier.

**Cause.** Only an object's primary fetches, and nothing reacted to its failure.

**Fix.** A primary whose fill lacks the tier for a second passes its role to another member. Further changes back off, since all
servers may lack it.

**Test.** `a_released_file_is_readable_although_one_server_lacks_the_tier`.

**Cost.** A few needless changes of primaries in an outage of the whole tier. A restore whose fill is paused or waiting makes no
such change.
