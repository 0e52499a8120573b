# One cluster clock for file times

**Problem.** A file has the latest of the times of its inode, its record and its objects. They came from the leader's wall clock, so a step back hid later
changes. Three rounds of fixes had added four repairs: at `stat`, after a seal, at the unseal, and in each client's open file. A write by another client to another
object within a step of 1 s still kept both times, and so did a `chmod`.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A clock that never steps back | One replica that starts in a wrong year leaves all later times there. It cannot refuse steps forward either: after an outage only the wall clock knows the time. |
| The same, with a command for administrators | Needs the same resets as an automatic step, and leaves the wrong year until somebody notices. The existing tests require the correction within 10 s. |
| Report a future time as the current one | Needs no command, but the old time returns once the clock has caught up, and the hidden write with it. |
| Slew up to 20 s, and step beyond that, with resets by the leader | Chosen. |

## Decisions

- **0.5% and 20 s.** A renewal has no field for a rate, so a client extrapolates its best sample of 4 s at the full rate. It is then 20 ms ahead during a slew.
  A slew of 20 s takes 67 minutes. An existing test requires increasing times after a step of 15 s.
- **The client ignores its wall clock.** The earlier correction kept any offset that a held renewal could not disprove, which is up to 1 s.
- **Followers watch the record.** A committed value alone is up to 10 s old, and a reserve of that size would put times into the future after every election.
  A replica adds the boot time since it saw the record. It adds a margin of 0.5 s only if its wall clock is provably behind.
- **The reset asks the objects first.** An unconditional one would replace the times that `tar` has just set.
- **`ResetTimes` stays** as the one command that resets a file. The plan was to delete it, but any clock that can leave a wrong year needs it. The client also still sends it,
  because version 4 and its mounts store future times that no step explains. `ClearWriteTimes` is only applied.

## Failures

- I assumed that a client's first renewal precedes its first write. The simulator's new check failed in 2 of 100 seeds with `--fault clock-step`: the renewal needs its own
  connection, so the write had the local wall time. A write now waits for that renewal, until 1 s after the session's start.
- Two more of those seeds failed because the step fell into the check of an idle migration, which now starts 5 s later.
- The check itself at first left out the duration of an election, and took a due step for a wrong one. It also forgot a step at the next `chmod`, which keeps the modification time.
- The first record came up to 10 s after the finalization. An independent tester (a model) killed the leader in that time, and times went back by 3.8 s. The record now follows at once
  (`the_clock_continues_across_a_leader_change_just_after_the_finalization`).

## Tests

In `crates/system-tests/tests/system/clock_steps.rs`, these failed without the clock: `another_clients_write_to_another_object_after_a_small_step_changes_the_time`,
`a_chmod_just_after_a_small_step_advances_the_change_time`, `times_advance_after_a_change_to_a_leader_whose_clock_is_behind` and `a_write_before_the_first_renewal_advances_the_time`.

## Restarts and steps forward

The first version left four cases. An independent tester (a model) saw the first two, and the others followed from the source. Each test failed before its fix.

| Case | Fix | Test |
|---|---|---|
| A restarted leader knew only a record of unknown age. Times went back by 2 s and 4.9 s. | Clients report their estimate to a new leader, whose grace period already waits for them. Each change and each end of a session advances the record, for clients that have left. | `times_advance_after_a_restart_of_a_leader_whose_clock_is_behind`, `a_restarted_leader_continues_after_*` |
| In three of five steps forward by an hour, a write just afterwards kept the change time. | The leader answers all renewals at once, and changes wait for the acknowledgements. | `a_write_just_after_a_step_forward_advances_the_change_time` |
| A new worker used its wall clock until its first renewal. | The wait for that renewal starts at the first write with a grant. If it times out, the write follows the grant's change time. | `a_new_workers_write_before_its_first_renewal_advances_the_time` |
| An object was unreachable from a step back until the clock had caught up, so its time no longer looked wrong. | The reset compares with the time of the step, which the record keeps for the next leader. | `a_write_changes_the_times_if_the_leader_reaches_no_object_until_the_clock_has_caught_up` |

A committed upper bound of the clock was considered and not built. Clients continue to write in a metadata outage, so they pass any bound, or else their times stand still.
With a correct wall clock, a reserve of 10 s would also put times into the future for half an hour.

## Just after a step back

In two simulator seeds, a `chmod` 60 ms after a step back and a new client's write 110 ms after one kept the times of an unsealed file. The leader resets
a file only once it sees a writer. Until then only `stat` detects the future time, by its client's estimate of the clock, which lagged by up to one renewal.
The leader now announces a step back as it does a step forward, and grants for writes wait for that too. `a_chmod_just_after_a_large_step_replaces_the_change_time`
and `a_new_clients_write_just_after_a_large_step_replaces_the_times` failed without the announcement.

A writer that already had a grant could still learn of the step before another client did. That client's `stat` then showed the old times until
its renewal arrived or the leader had reset the file. Two tests reproduced that, after two wrong attempts: a client without a session uses its own wall clock, and so knew of the step.

| Option | Result |
|---|---|
| The writer keeps the old clock until the file's next generation | Not built. The leader would have to fence every open file, and a writer that fetches its layout before it learns of the step would keep the wrong year. |
| The writer resets each file before its next write | Not built. Writes would need the leader and all objects. |
| **An estimate expires after 1.5 s, and writes wait 2 s after a step back** | Chosen. With an expired estimate or none, a `stat` of an unsealed file asks the leader whether its time is in the future. The leader's wait for silent clients rose from 1 to 2 s. |

Without the writer's wait, `a_mount_that_learns_late_of_a_step_back_sees_a_write` and `a_mount_that_misses_a_step_back_sees_a_write` fail. Without the expiry, the second does.
`a_mount_that_misses_a_step_back_sees_a_new_writers_write` still failed: an open of an unsealed file grants writes at once, and did not wait for the announcement. It now does.
The estimate's age at first counted only from the reply's arrival, which [a delayed reply defeated](bugs/delayed_renewal_hides_write_after_step_back.md).

## Cost

One log entry every 10 s, a read of one row four times a second on each replica, and a read of the inode for each grant of a write.
Each change by a client reads and writes the record's row. That cost was not measured.

## What no clock can order

Two events on different machines can be ordered only by synchronized clocks or by a message between them. Writes continue without the leader, and a `chmod` continues
without the storage servers and without a silent mount. So there are executions without such a message:

- A mount and the object's servers are cut off from the leader. They see the same with and without a step forward, and so assign the same time. After a step, the
  leader's `chmod` is later than that time. Only a leader that never steps forward avoids this, and it would keep a wrong year forever.
- A restarted leader hears from no mount. It sees the same after an outage of 1 s with a correct clock, and after one of 10 s with a clock that is 9 s behind. In the
  second case, a mount may have written with a time that is 9 s later.

The leader could narrow both cases through storage servers that it does reach. That was not built.
Before the finalization, neither the record nor the report may be sent. Times of different clients also differ from their order by the latency of the leader's replies.
