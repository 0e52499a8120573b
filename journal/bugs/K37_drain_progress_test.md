# A drain reported a total that the next leader did not know

**Found by.** An independent tester (a model).

**Symptom.** `the_progress_of_a_drain_advances_within_a_file_and_survives_a_leader_change` failed once on a busy machine. It passed 20 of 20
runs here, so the cause is from the source.

**Cause.** `status` showed the measured total before it was in the log, which can take 5 s on a slow leader. Growth of under 1% was never
recorded, so a heartbeat shortly before the last write left the next leader with 49% in place of 50%.

**Fix.** `status` shows only the recorded total, and all growth is recorded.

**Test.** `a_total_is_reported_only_once_it_is_recorded` in `drain_progress.rs`.

**Cost.** A drain's progress appears about 0.4 s later. While its server grows, the leader logs up to four entries per second and target.
