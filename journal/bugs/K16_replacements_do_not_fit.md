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
