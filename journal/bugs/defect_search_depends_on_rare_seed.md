# The search for the defect `replace-last-complete-member` can take very long

**Found by** a run of the tests on a loaded machine, in which that search did not end within its step's timeout.

**Cause.** Few seeds reach the defect: 2 of the first 320 at 998919a0, and only seed 223 of about 700 at 826d540a. Any change of the servers or the workload draws them anew.

**Fix.** Three fill rounds in ten give one file whole copies, and leave all disks of its first object 1.5 MiB.
`stripefs-simulator --seeds 0..120 --fill --defect replace-last-complete-member` then failed in 2 seeds.
