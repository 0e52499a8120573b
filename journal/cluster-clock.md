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

## Cost and limits

One log entry every 10 s, a read of one row four times a second on each replica, and a read of the inode for each grant of a write.

By the source, times of different clients can still be out of order:

- by the latency of the leader's replies, and for a second after a step forward;
- by up to 0.25 s after an election, or by the skew if the new leader has restarted since the last record or the upgrade is not finalized;
- while a mount's new worker has had no renewal, and uses its wall clock.

A write also stays hidden if one of the file's objects is unreachable from a step back until the clock has caught up.

That tester also restarted all replicas with wall clocks that were 8 s behind. Times went back by 2 s, the age of the record, and some writes kept the change time. In a rolling restart,
a replica that was 5 s behind led just after its start, and times went back by 4.9 s (`times_advance_after_a_restart_of_a_leader_whose_clock_is_behind`). Adding the 10 s of that interval after each restart
was not built: with a correct clock, it would put times into the future for half an hour.

In three of five steps forward by an hour, the tester saw a write just afterwards keep the change time. Its mount had not yet had a renewal. No fix was built.
