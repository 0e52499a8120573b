# A slow disk stalls a write in some placements

**Open.** Found by an independent tester (a model), with the placement seed of the system tests.

The test of slow disks saturates four disks, so that a healthy one needs 2.4 s for the writes in flight, and then slows one down. It passed only with
the one placement that its fixture happened to produce. With six of the seeds 1 to 7, the slowest write took 5.0 to 5.7 s of virtual time.
The cause has not been traced.

The same seeds showed that two other limits depend on the placement, without breaking a guarantee: a call beside frequent truncates took 3.7 s
against its test's 3 s, and two tests of slow destinations needed over 120 s to regain their redundancy.
