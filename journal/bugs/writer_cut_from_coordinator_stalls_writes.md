# One cut link makes every write to a shared file wait 3.2 s

**Found by.** An independent tester (a model), in the [one coordinator for each mount](../idle-leases.md).

**Symptom.** A writer's link to an idle reader's coordinator was cut. That server stored nothing of the files. Each append took 3.2 s, and those of four threads up to 13 s.

**Cause.** The writer waited for the subscription's expiry each time. The coordinator used to be a primary, which the writer's reports replaced. Now nothing moved the holder.

**Fix.** After a failed call, the writer sends that file's publications through one of its primaries for 30 s.

**Cost.** The first write to each file in that time waits for the failure, about 1 s.

**Test.** `a_primary_relays_the_changes_of_a_writer_that_cannot_reach_the_coordinator`. The finder's script was not run again.

## Open

Writers and servers of 0.5.0 do not relay, so they still wait for the expiry: the slowest of four appends took 13.1 s. Only the holders' departure ends such a wait. Two ways were considered, and neither was built:

- A holder leaves if its watch reports changes that nobody publishes. But a writer's publications also pause for 3.5 s behind any dead holder, so one failure would move every mount that has the file open.
- The leader offers no coordinators while a client of 0.5.0 runs. That brings back the overload of idle leases, during the upgrade that reloads all mounts.

**Test.** The expected failure `previous_writer_cut_from_coordinator_stalls`.
