# Replacements did not fit in the headroom

**Found by.** The project's own tests.

**How it showed.** With six objects of 13.75 MiB on four targets of 64 MiB, one of 29 placements gave an overwrite `ENOSPC` after
a loss that `ok-to-stop` had approved.

**Cause.** The free space was on the server that held the surviving replica. The rebalance for low space ignored reservations, so
it saw no full target, and the repair never started.

**Fix.** Once a target has more reserved than it can store, that rebalance plans with the unreserved bytes, and moves other
replicas away.

**Test.** `other_replicas_move_if_a_replacement_fits_on_no_target`.

**Cost.** Further copies during a rebuild in a nearly full pool.

**Open** (`full_pool_stays_degraded`). No move helps if the free bytes are spread in pieces smaller than an object. In the same
placement, overwrites right after the loss split one object between two replacements, and it stayed degraded. A reserve of one
object for each target would cover this, but objects have no maximum size, so no fixed share of a pool does.

**Tried and rejected.** The headroom also held one replica for each remaining target. A heartbeat has no largest size, so the attempt took the largest
of the targets' mean sizes. Four servers of 64 MiB, which offer 96 MiB, were filled in virtual time, and one was stopped.

| Files | Written without the reserve | Degraded objects | Written with it | Degraded objects |
|---|--:|--:|--:|--:|
| 5 MiB, 1 stripe | 96 MiB | 6 | 89 MiB | 0 |
| 8 MiB, 1 stripe | 96 MiB | 2 | 84 MiB | 0 |
| 13 MiB, 1 stripe | 96 MiB | 2 | 76 MiB | 0 |
| 8 MiB, 4 stripes | 97 MiB | 21 | 94 MiB | 0 |
| One file, 4 stripes | 98 MiB | 2 | 71 MiB | 0 |

So the reserve works, but the offer then falls while a file grows: one large file gets 74% of what `df` has shown. Ten of the 35 space tests failed, among
them `large_files_get_the_space_that_is_offered`. Many small files would also lower the mean, and so the reserve. A fix that keeps the offer must rebuild an object in parts.

`fallocate` still reserves nothing. A write takes new space even over existing data, at a rate that depends on its length, so no
reservation of a range could promise that it succeeds.

## Open: a failover without the size

`a_nearly_full_cluster_takes_overwrites_and_repairs_itself_after_the_loss_of_a_server` failed with 14 of the values 1 to 40 of `STRIPEFS_PLACEMENT_SEED`, always
with six files of one stripe. Ten got `ENOSPC`, one kept a degraded object, and in three `ok-to-stop` refused. The expected-failure test is
`overwrites_succeed_just_after_an_approved_stop_in_every_placement`. The log of seed 9 shows these steps:

1. The file is unsealed and was never measured, so the failover plans with `stored_bytes: 0`. It chooses a target with 9 MiB free for an object of 13.75 MiB,
   although another has 23 MiB.
2. Overwrites fill that target before the replacement moves.
3. The abandoned replica has the only second copy of those writes. It keeps its 9 MiB until the next replacement is complete, which first waits for the lost server.
4. Meanwhile overwrites of the other objects on that target get `ENOSPC`.

With seeds 14 and 18, the parts of one object left no target with space for all of it, and it stayed degraded. That is the state of `full_pool_stays_degraded`, in a pool that is only 86% full.

No fix was built. The candidates are to measure the surviving replica before the choice, or to plan and reserve with its target's mean replica size as `ok-to-stop` does; and to
start the repair at once if an abandoned replica occupies a full target.
