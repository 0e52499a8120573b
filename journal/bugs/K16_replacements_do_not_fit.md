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

`fallocate` still reserves nothing. A write takes new space even over existing data, at a rate that depends on its length, so no
reservation of a range could promise that it succeeds.
