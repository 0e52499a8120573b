# `mirror extend` filled the targets

**Found by.** An independent tester (a model).

**How it showed.** 3 to 7 MiB of a headroom of 192 MiB remained, and overwrites of another file got `ENOSPC`.

**Cause.** The command checked no space, and the missing copies were then added as a repair.

**Fix.** The leader admits a higher copy count only if the copies fit on servers that are up, without the headroom. It admits one
file at a time, until the reconciler has reserved its replicas.

**Test.** `further_copies_are_refused_unless_they_fit_below_the_headroom`.

**Cost.** The command fails instead of waiting while too few servers are up.

**Failed attempt.** The check alone admitted all ten files of the test: each copy had ended, and dropped its reservation, before a
heartbeat reported its bytes. Copied bytes now count against further plans for two more heartbeats.
