# A drain shrank the size in `statvfs` by 37%

**Found by.** An independent tester (a model).

**How it showed.** The size of a pool of six domains fell from 483 to 302 MiB before anything had moved.

**Cause.** The size was converted with the default code of the active domains, which is two copies for five.

**Fix.** The size and the headroom use the code of all servers that still hold data. The available space keeps the code that new
files get, because more would not fit.

**Test.** `a_running_drain_leaves_the_size_of_its_pool_unchanged`.

**Cost.** None.
