# The search for the defect `replace-last-complete-member` can take very long

**Found by** a run of the tests on a loaded machine, in which that search did not end within its step's timeout.

**Cause.** Few seeds reach the defect: 2 of the first 320 at 998919a0, and only seed 223 of about 700 at 826d540a. Any change of the servers or the workload draws them anew.

**Fix.** Three fill rounds in ten give one file whole copies, and leave all disks of its first object 1.5 MiB.
`stripefs-simulator --seeds 0..120 --fill --defect replace-last-complete-member` then failed in 2 seeds.

**The same for `skip-poll-confirmation`.** That search found a seed once, and after further changes none in about 10 minutes. The simulator's deposed leader runs for at most 2 s, which seldom outlasts
its successor's wait. The search was replaced with a scripted test, `a_leader_that_is_deposed_before_or_during_a_poll_extends_no_lease`, which runs with and without the defect.
