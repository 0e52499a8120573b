# Replacements did not fit in the headroom

**Found by.** The project's own tests.

**How it showed.** With six objects of 13.75 MiB on four targets of 64 MiB, one of 29 placements gave an overwrite `ENOSPC` after
a loss that `ok-to-stop` had approved.

**Cause.** The free space was on the server that held the surviving replica. The rebalance for low space ignored reservations, so
it saw no full target, and the repair never started.

**Fix.** Once a target has more reserved than it can store, other replicas move away.

**Tests.** `other_replicas_move_if_a_replacement_fits_on_no_target`, `overwrites_succeed_just_after_an_approved_stop_in_every_placement`.

**Cost.** Further copies during a rebuild in a nearly full pool. Where an open file's object may not fit, one more round trip before its failover.

## The first fix failed in a third of the placements

It let the rebalance for low space plan with the unreserved bytes. `a_nearly_full_cluster_takes_overwrites_and_repairs_itself_after_the_loss_of_a_server` still failed
with 14 of the values 1 to 40 of `STRIPEFS_PLACEMENT_SEED`, always with six files of one stripe. The three remaining targets must then hold exactly four replicas each.

**The wrong guess.** The file is unsealed, so the failover planned with `stored_bytes: 0`. That was taken for the cause. With a size query to the surviving replica alone,
13 of 40 placements still got `ENOSPC` or stayed degraded. The logs showed four more causes:

1. Each file chooses alone, so the last free space can be on the server of the last object's surviving replica. No size prevents that.
2. The rebalance for low space checks every 2 s, and selects replicas at even distances, so it can select none that may move. It then waits 300 s.
3. A full replacement moved to any free space. The abandoned part keeps the only second copy of its writes, so it stays until the rebuild, which waited for the
   grace period. Two parts could leave no target with room for the whole object, for good.
4. A copy's reservation ends before heartbeats report its bytes. For up to 0.6 s its target seemed to have that space again, and a second replacement took it.
   Only the pool's sum had a correction for this.

With all but the fourth fixed, 16 of 200 placements failed, all with a lasting degraded object. With all fixed, none of 300 did, and the slowest pass over a file took 2.6 s.
The test of the nearly full cluster passes with all 40 values. Each row below omits one change and keeps the others.

| Without | Failed placements of 100 |
|---|--:|
| No change omitted | 0 |
| A full replacement stays, unless the whole object fits elsewhere | 14 |
| An abandoned replacement ends the grace period | 13 |
| Replicas leave an overcommitted target within 0.1 s, in order, with a backoff from 0.5 s | 8 |
| Copied bytes occupy their target for two more heartbeats | 6 |
| The size query | 1 |
| An object that fits nowhere takes the target with the most space | 0; it can matter only where the targets' free space differs more |

That test also expected `ok-to-stop` to agree in every placement. In 14 of the 300, both other servers lack space for some object, so the refusal is right.
The test now accepts `NoSpace` only if two servers lack that space, and stops the server and checks the overwrites and the rebuild either way.

## Open: overwrites that outrun a move

A move of a large replica takes long, and overwrites can fill the replacement's target before it ends. They then get `ENOSPC` after 4 s.
`overwrites_succeed_before_other_replicas_have_moved` shows it with paused migrations.

**Fixed in part: the answer of `ok-to-stop`.** A replacement cannot use the failure domain of its object's surviving copy. For each domain, the check now sums the objects
that survive there, and refuses unless they fit in the others. For equal objects that is Hall's condition, so it refuses exactly if every assignment needs a move, as in that test.
It does not help an unplanned loss. And each file still chooses its target alone, so an approved stop can need a move that a better assignment would have avoided.

## Open: a full pool stays degraded

No move helps if the free bytes are spread in pieces smaller than an object (`full_pool_stays_degraded`). Objects have no maximum size, so no fixed share of a pool
covers this. All tables have four servers of 64 MiB, which offer 96 MiB. They were filled in virtual time, and one was stopped.

**Fixed: the answer of `ok-to-stop`.** It compared sums, and agreed with seven files of 13 MiB, of which two stayed degraded. It now counts, for each object, only the
multiples of its size on each target. That errs toward a refusal: eleven files of 8 MiB are refused, and are rebuilt with one target completely full.
The test is `a_stop_is_approved_only_if_the_rebuild_of_whole_objects_ends`.

**Tried and rejected: a reserve.** The headroom also held one replica for each remaining target. A heartbeat has no largest size, so the attempt took the largest
of the targets' mean sizes.

| Files | Written without the reserve | Degraded objects | Written with it | Degraded objects |
|---|--:|--:|--:|--:|
| 5 MiB, 1 stripe | 96 MiB | 6 | 89 MiB | 0 |
| 8 MiB, 1 stripe | 96 MiB | 2 | 84 MiB | 0 |
| 13 MiB, 1 stripe | 96 MiB | 2 | 76 MiB | 0 |
| 8 MiB, 4 stripes | 97 MiB | 21 | 94 MiB | 0 |
| One file, 4 stripes | 98 MiB | 2 | 71 MiB | 0 |

So the reserve works, but the offer then falls while a file grows: one large file gets 74% of what `df` has shown. Ten of the 35 space tests failed, among
them `large_files_get_the_space_that_is_offered`. Many small files would also lower the mean, and so the reserve. A fix that keeps the offer must rebuild an object in parts.

**Tried and rejected: a code.** A file whose repair was blocked got a recode in place to 2+1, which spreads it over the three remaining targets and frees a quarter of its space.
Each row is one placement.

| Files | Written | Degraded objects without the recode | With it |
|---|--:|--:|--:|
| 5 MiB, 1 stripe | 96 MiB | 2 | 2 |
| 8 MiB, 1 stripe | 96 MiB | 2 | 2 |
| 13 MiB, 1 stripe | 96 MiB | 2 | 2 |
| Seven of 13 MiB, 1 stripe | 91 MiB | 2 | 2 |
| 8 MiB, 4 stripes | 97 MiB | 2 | 0 |
| One file, 4 stripes | 90 MiB | 2 | 0 |
| One file, 4 stripes | 97 MiB | 2 | 0 |

It rebuilds striped files, because their intact objects free space on every target. With one stripe, the recode needs half of the object on each other target, and never
started for lack of that space. Intact files would have to be coded too. It also gives files a code without a spare domain, and helps neither those that request whole copies nor
the shards of larger pools. So it was not kept.

`fallocate` still reserves nothing. A write takes new space even over existing data, at a rate that depends on its length, so no
reservation of a range could promise that it succeeds.
