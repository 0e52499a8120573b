# Testing upgrades, and shortening CI

## Comparing replicas of two releases

**Problem.** A fix inside apply changes no schema, and makes mixed replicas diverge without an error. A replica of 0.4.0 cannot report a hash.

| Option | Result |
|---|---|
| Replay each stopped replica's log with the new build | Not built. A replica writes a checkpoint only after 10,000 entries or 48 MiB, and the test's first comparison is after about 6,500 entries. The replay would compare the new code with itself. |
| Let each replica lead, and take a backup | Not built. Each term changes the state, so no two backups have one log index. |
| Force a checkpoint on each replica, and replay only up to the latest | Chosen. 56 MiB of extended attributes and the comparison take 8 to 12 s beside the job. |

The filler is also a marker: a checkpoint that holds it includes everything before it. A restarted replica replays its log with its current
binary, so a divergence can also appear or vanish at a restart. The test compares when one replica runs each release.

**The comparison can fail.** A temporary change added 1 to the group ID of each created file in the new build's apply, without a gate. The job
saw nothing wrong for all steps before the first comparison, which then named the row and both values.

## Runs

All on four CPUs of a machine that was compiling, against the release binary of 0.4.0 unless noted.

| Run | Result |
|---|---|
| The mixed-version test, three times | 66 to 75 s; the longest call took 0.5, 1.5 and 0.5 s |
| Harness, 100 s, kills and switches, the binary from the build script | No violation |
| Harness, 540 s, all faults without disk images | No violation in 515,675 calls. The slowest took 4.4 s, on a file that two mounts had mapped, after a server's planned stop. |
| Harness, 420 s, as an ordinary user, with two parities | No violation in 412,796 calls |
| Harness, 240 s, power cuts, kills and switches on disk images | No violation in 205,702 calls |
| 12 finalizations with a kill of the leader, all replicas or all servers | Each command returned success. The kill preceded the leader's log line in 3. |

Those kills came after 0.6 to 1.4 times the duration of `upgrade status`, and most were too late. The harness now draws from 0.4 to 1.0.

The tests found that `upgrade status` showed a refused or downgraded server with version 5, and named no remedy. A down node now has no version.

The committed fixture of 0.4.0 was written at an earlier commit, since which the release only added variants and tables to the stored schemas.
So a second test lets the real binary write a fixture.

## The previous release's binary

It cannot share the target directory, because the crates of both releases have the same names, versions and relative paths. The script copies the
compiled dependencies instead. It still compiled 46 crates, in 18 minutes of CPU time on the loaded machine.

## Placement seed

A seed for the whole runtime would not do: in virtual time it exists already, but each added use of a random number shifts all later placements.
So the reconciler derives its seed from the option and the file's ID.

The first plan gave every test in virtual time a default seed. With seeds 1 to 7, one to five of 484 tests failed:

| Test | Seeds | Failure |
|---|---|---|
| `no_degree_of_slowness_and_no_return_of_a_slow_disk_stalls_a_write_for_five_seconds` | 1, 2, 3, 5, 6, 7 | A write took 5.0 to 5.7 s |
| `truncates_starve_no_call_that_needs_a_slow_server` | 2, 3, 5, 7 | 3.7 s against a limit of 3 s |
| `hours_of_overwrites_lost_frees_and_killed_clients_leave_bounded_garbage` | 1, 4, 7 | Garbage just above its limit |
| Two tests in `shard_syncs/slow_destinations.rs` | 2, 7 | Still degraded 120 s after a server's return |

Searching for a seed that passes would have hidden these. That fixture therefore keeps its placement unless a test or the environment gives a seed.

## CI

CI took 31 minutes in three serial stages, and `cargo test` ran its binaries one after another. The fixture tests used 215 s of CPU time in 462 s
with one cluster at a time, and the mixed-version test under two CPUs. A cluster has four, so the cluster and mount tests now run beside each other. The tests in
virtual time and the Rust linters run at idle priority. The 45 intermittent expected failures could not fail, and moved to `.ci/run-long`,
which repeats each until it shows.
