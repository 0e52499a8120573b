# One account of space

**Decision.** The leader keeps one account of reported and reserved bytes. Each pool keeps its largest failure domain
free, and enforces that through a growth budget in each heartbeat reply. Overwrites need no budget.

## Problem

Every planner judged space from the last heartbeat alone. Filling four 256 MiB servers left objects without a complete
member, because failover replaced both full members in turn. Four restripes that each fitted deadlocked at 68%. A
drained server was a last resort like a draining one. An open file's record has no size, so its drain planned 0 bytes.

## Options

| Question | Choice | Rejected by reasoning, not built |
|---|---|---|
| Where the headroom is | A sum over the pool | A fraction of each target: ten equal replicas of one file on two 128 MiB and three 512 MiB targets would stop near 71% of the offer. |
| How servers learn the limit | A budget in bytes | A flag: at 1 GB/s, one heartbeat overshoots a small cluster's whole headroom. |
| Where reservations live | The leader's memory, derived from the records | The replicated state: a command for each progress report, and a format change. |
| How a drained server is protected | A new guard in the command | A stricter check in the old commands, which would change the replay of old logs. |

## What failed

- **Half of the spare bytes for each round.** The sum lags one round, so the series overshoots: writers in virtual time
  stored 120 MiB against a limit of 96 MiB. A quarter stays below 104 MiB.
- **Waiting only if the pool's sum shows a pending release.** The sum is up to a tick old, so three of four concurrent
  restripes aborted instead of waiting. The test now includes the target's own reservation.
- **A replacement's whole size as its reservation.** It takes writes for five minutes before its repair, and those bytes
  counted twice. The reconciler now asks the replacement what it stores.
- **ENOSPC from allocation whenever targets look full.** In 8 of 200 simulated fills, a new file failed right after a
  deletion. Allocation now retries for two heartbeats after one.

## Later changes

The `bug-*.md` files on the headroom describe how the admission of copies became one check, and
[bugs/K16_replacements_do_not_fit.md](bugs/K16_replacements_do_not_fit.md) what remains open.
