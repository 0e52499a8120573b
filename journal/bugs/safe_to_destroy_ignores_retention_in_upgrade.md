# During an upgrade, `server safe-to-destroy` approves the servers that a restore lacked

**Found by** an independent tester (a model). It is the behaviour of 0.5.0, which remains while the leader or the command is of that release.

**Symptom.** A metadata restore by 0.5.0 lacked both servers of a file. `server safe-to-destroy` of them exited with 0, although a repeated restore with them recovered the file.
It did so in 3 of 3 runs with a leader of 0.5.0, and in 3 of 3 with the command of 0.5.0 on a finalized cluster. By the source, `server remove` has the same check.

**Cause.** The command takes the old leader's `InvalidRequest` for an answer that nothing is retained. The check exists only in the command, so a new leader cannot stop an old command.

**Fix.** Under an old leader, the command refuses each server that is down or stores replicas that no file refers to. The command of 0.5.0 cannot be changed, so the upgrade steps name it.

**Cost.** A lost server can be removed only with `--force` until the metadata replicas are upgraded.

**Test.** `a_previous_leader_approves_no_server_that_a_restore_may_have_lacked`.
