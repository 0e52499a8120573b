# A slow disk stalls a write in some placements

**Fixed.** Found by an independent tester (a model), with the placement seed of the system tests.

The test of slow disks saturates four disks, so that a healthy one needs 2.4 s for the writes in flight, and then slows one down. It passed only with
the one placement that its fixture happened to produce. With six of the seeds 1 to 7, the slowest write took 5.0 to 5.7 s of virtual time.

**Cause.** Six of seven traced stalls spanned a return of the slow disk. The return restarted a write that had waited for 2 s, and the relapse restarted it
again. In the seventh, the disk was avoided only after 5.2 s; two of four disks with a backlog counted as a common cause.

**Fix.** A disk that was slow joins no write set whose members have a backlog, and a common cause needs over half of the disks. Acting on a relapse without
confirmation was tried first, and left four stalls of up to 5.6 s with the seed 7.

**Test.** `a_slow_disk_stalls_no_write_in_any_placement`.

The same seeds showed that two other limits depend on the placement, without breaking a guarantee: a call beside frequent truncates took 3.7 s
against its test's 3 s, and two tests of slow destinations needed over 120 s to regain their redundancy.
