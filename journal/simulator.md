# Simulator

**Conclusion.** The simulator runs the production code on its own executor, and checks linearizability for each stripe unit
and bounds for the size. Several bugs, including one that lost data, appeared in only a few of 100,000 seeds, so a few
thousand seeds do not suffice.

**Problem.** The exhaustive model covers one object. Bugs between the client, the controller and several
objects need the whole system under faults, and a failure must be reproducible.

## Decisions

- **Own executor.** It gives each process its own clock rate, and can pause or drop all of its tasks. The order
  of runnable tasks is random.
- **Linearizability per stripe unit, bounds for the size.** A size is the maximum of several objects that answer
  at different times, so by reasoning it can be a value between two true sizes. It is checked against bounds.
- **Holes.** Treating bytes past the end as zeros cannot reject a hole that never existed. The first attempt
  delayed a read until any write that explains the size had started. The checker's own test showed that the
  write which fills the hole then explains it too, so such a write counts only after a punch.

## What it found

The first 1,500 seeds had 13 failures. Later runs found the last three rows, about once in 5,000 seeds each.

| Symptom | Cause | Fix |
|---|---|---|
| An acknowledged append read back as zeros | A write past the append and then another append made its overflow look copied | The appender always copies; objects record copied overflows and truncates |
| A punch erased only part of its range in one unit | The client cut the range at a size that a write then raised | Cut at the end of the last unit |
| A read failed although a standby had the bytes | The primary asked only the write set | The controller decides whether data is lost |
| One broken link stalled `stat` for over 5 s | Each migration put another primary on the unreachable server | Move all of the file's primaries off it |
| A read failed after the damage was repaired | A report from before a catch-up, and a cached route | Report whether the source was complete; fetch the route again |
| An object never activated | A complaint about a standby outlived its server's restart | Complaints end with the registration |
| Two appends overlapped | An append with an outdated size ran into a concurrent write past the end of the file | At first none, and the checker excused it. Now an appender first fills the earlier units, which refuses or reveals such an append, and the excuse is gone |

## Sensitivity

Failing seeds of the first 1,000, with one safety rule removed. Each column adds to the previous one.

| Defect | First version | Clients that poll one range, and stale routes | Lost heartbeats, and no fence on the new primary |
|---|---|---|---|
| No fence | 3 | 1 | 8 |
| No read confirmation | 3 | 13 | 11 |
| Acknowledge before the flush | 983 | | |
| Swap without the epoch check | 853 | | |

We expected a missing fence to fail often. The first version of that defect removed only a member's fence, but
the new primary is nearly always in the old write set and fences itself. Even without that, the activation
fences the epoch one round trip later.

At those rates the simulator's tests took 370 s of CPU time, much of it in the search for these two defects. Injecting only one
kind of fault raised the missing read confirmation to 17 of 250 seeds (`--fault stale-route`), but none of
nine kinds raised the missing fence above 1 of 250. So that defect now makes a replica accept every epoch that
it has fenced, which gives a wrong answer in 15 of 250 seeds with the same fault.

## Runs of 100,000 seeds

Each takes about 5 core-hours. Every bug below appeared in at most 11 seeds of 100,000, so runs of a few thousand had
missed most of them.

| Commit | Failed | Causes |
|---|--:|---|
| cb5096e | 20 | 3 lost data: a copy's source was rolled back during the pass ([replication-protocol.md](replication-protocol.md)). 11 fills never ended, because an idle primary was unloaded between two calls. 4 stalls behind a fill on a slow link, and 1 on a full disk. 1 dead process's delayed registration replaced its successor's. |
| c364981 | 1 | A stall over 5 s, not analysed; the fixes for the earlier stalls were not in yet. |
| 3e94f16 | 4 | 1 truncate failed in a metadata outage and took effect 4 s later, on newer data; a truncate now waits for its outcome. 3 reads waited because one copy was corrupt, not yet detected, and the other copy's server crashed. |
| 36e8d44 | 3 of 99,000 | The same three reads. The last 1,000 seeds had not finished when the run was stopped. |
| b66dd93 | 0 of 48,000 | With links to the leader as single faults, and the change below. |
| bba02b4 | 2 | 1 read waited over 5 s behind a restripe's fills on a slow link (seed 72204). 1 read failed although a returning replica was intact (seed 49848; [fault-audit.md](fault-audit.md), finding 12). |
| 40db8a0 | 0 | With both fixes. The slowest call under a single fault took 4.91 s. |
| 4065a70 | 1 | A read of a released file waited, because its restore could not use a draining server (seed 13741; [fault-audit.md](fault-audit.md), finding 14). |
| 3fc6619 | 0 | The same seeds, with that fix. The slowest call under a single fault took 4.23 s. |

The three reads of 3e94f16 are two failures at once, and waiting is the right answer. The simulator counted them as one, because
it ended a corruption fault when it injected it. That fault now lasts until the data is repaired, which it also requires.

## Runs of 100,000 seeds with coded files

| Commit | Failures |
|---|---|
| b0a1768 | About 180. 163 were one defect of `ok-to-stop`. |
| 8b3f2bb | 2: a `stat` with an outdated change time, and the durability check, which took a replacement server for its predecessor |
| 1a8b893 | None |

## Many concurrent writes

One seed in about 300 spent minutes in the check of linearizability, after an outage of 80 s. The search tried every order of the running mutations. It now gives
all values that no later read returns one name, and applies their writes wherever that changes nothing. Each remaining state is still a real order, so no wrong history passes.

## A loss that is reported late

At e900aca7, `--fault omitted-disk --seed 216` failed with `ObjectLost` from a write, 3.3 s after the disks had returned. The write had started while both copies were
omitted, and then waited 4 s for the deadline of its last attempt. The checker looked only at the time of the return. The first repair permitted that error for any call that overlapped the fault, without a time limit.
It now permits it only for a mutation, and only for 4 s after the fault's grace period. 60 seeds of `omitted-disk` and 40 of `read-errors` pass.

## An access time that changes beside a migration

At a4337e32, `--frequent-sweeps --defect delete-needed-surplus --seed 6` reported that a release had changed the access time from 438 s to 43.7 s. The file was
created while the leader's clock was 408 s ahead. After the step back, the open of the migration's check queued a reset of that future time, which the leader committed half a second
later, during the check of the release. The reset is intended, because a future time would hide all later reads from a purge. So the test was wrong.

Both checks now accept an access time that has decreased to the current time, as bounded by the leader's wall clock. Every other attribute, an increase, and a decrease
to any other time still fail.

## Repairs of tests, as judged by an independent tester

The tester (a model) read five earlier changes that had relaxed a test, and ran nothing.

| Change | What was wrong | Prescription | State |
|---|---|---|---|
| 1b51a627: a store may be written back before a pause | The test | Require `EIO` in the same attempt that loses the byte, unless paused servers can apply the write later | Open |
| c6ca2506 to 68f0d707: `ok-to-stop` may refuse a safe stop | The system in 11 of 14 seeds, which 8531ebfd fixed. The other 3 refusals are documented. | Bound the refusals in the test with 40 seeds | Open |
| 3a37c5dc: a late report of a loss | The checker, but its repair permitted too much | Only mutations, within 4 s | Done, as above |
| 9b6c4e26: a write after a `chmod` may lower the time | The checker | Optionally require evidence of the step | Open |
| 5e9b2169, c0b4ad22: the limit of concurrent failovers | The limit was arbitrary, but the change also tripled two limits of the seal test, and deleted a test | 100 files for the seal test again, and restore `a_write_does_not_wait_for_the_failovers_of_idle_files` | Done. The restored test passed without the rule too, so idle files now keep their slots for 20 s in it. It fails without `targets.clear()`. |
| 2554c3b7: the status screen during an upgrade | The system, which af208c67 fixed | None | |
