# `release` of a coded file with a lost object hung

**Found by.** An independent tester (a model).

**How it showed.** It waited with "the file is not sealed", although the archive copy was clean.

**Cause.** The rebuild of a shard raises the generation, and the lost object never committed it. A `touch` began a seal that never
ended.

**Fix.** The generation of a sealed file does not wait for lost objects, and a file with a clean copy keeps its totals instead of
asking them.

**Test.** `a_release_recovers_a_lost_object_after_a_new_generation`.

**Cost.** None.
