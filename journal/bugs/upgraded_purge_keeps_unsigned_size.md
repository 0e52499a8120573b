# A `purge --size 1G` that 0.5.0 had stored still took every smaller file

**Found by** an independent tester (a model).

**Cause.** Only the parser of `policy add` refused a size without a sign.

**Fix.** The leader runs no purge whose size starts at 1 byte and has an upper bound, which only that input gives. `policy list` shows the reason.

**Test.** `policies::a_purge_with_the_rounded_size_of_version_5_is_refused`, for the check that both `policy add` and each run make.
