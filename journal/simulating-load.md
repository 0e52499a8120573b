# Simulating overload

**Conclusion.** With a serial CPU for each server and 200 mounts, the simulator shows idle leases that saturate the servers, and load that feeds itself.
With one poll for all of a mount's page leases, idle files cost nothing in it, and the load of a failover or a restart subsides. Twice the load that the leader or a primary can serve still spreads.

**Problem.** On 400 servers, calls took 66 s after one fault. With 2 to 4 clients and free messages, no seed could show that.

## Decisions

- **The CPU belongs to the executor, not to the network.** A delay for each message would be simpler. But the leader admits requests by the tasks that wait for a thread,
  and tells overload from starvation by its CPU time, so those rules would never act. Each connection is a task, and each poll waits in one queue.
- **Costs are multiplied instead of the clients.** 200 mounts with 15 times the costs load the leader as 3,000 do. The same factor at 8 storage servers, with half of the files unsealed, made the old code
  collapse before any trigger. They have a factor of 4.
- **The idle scenarios have no factor,** because a saturated CPU limits the growth that they measure.
- **The costs are estimates.** They were chosen before the first run, and not changed afterwards.

## Results

Seed 0. Figures are for each second, and those of the servers are sums.

| Scenario | 4230ade4 | With one poll for each mount's session, and one for its page leases |
|---|---|---|
| `idle-files`, servers' messages from 1 file to 16 | **24,682 to 192,896** | 1,508 to 1,507 |
| The same, servers' CPU time | **409 to 3,176 ms** | 26 to 26 ms |
| The same, leader's CPU time | 32 to 35 ms | 15 to 14 ms |
| `idle-pairs`, servers' messages from 24 files to 48 | Stopped after 400 s of CPU time | 1,520 to 1,521 |
| `leader-failure` | **A running server is replaced**, 4 s after the crash | Passes |
| `client-restart` | Passes, with a slowest call of 3.5 s | Passes |
| `leader-overload` | **A running server is replaced.** Without the checks of roles and calls, a call takes 51 s and the load stays up. | [**Queries take over 8 s**](bugs/overloaded_leader_gets_more_requests.md) |
| `primary-overload` | **The primary is replaced** | [**The same**](bugs/overloaded_primary_is_replaced.md) |

The three scenarios `idle-files`, `leader-failure` and `client-restart` also pass 8 of 8 seeds with the new polls. In a development build, `--load idle-files --full-size` had not ended
after 20 minutes on a loaded machine, so there are no figures for 3,000 mounts.

`client-restart` does not reproduce the reload of real mounts, which recover their leases from the previous worker. No run has failed the check of the throughput,
because a slow call or a failover is reported first.

## Wrong guesses

- The first clients were not mounts. Only a mount gets a sealed file's lease from the leader, so all files were at coordinators, and the old code collapsed during the opens.
- One of five seeds of `leader-failure` had 1.7 times the load afterwards. The replicas' wall clocks differed by 26 s, so the new leader stepped the cluster clock, which
  is a second trigger. The replicas' clocks are now aligned. The new generations of that step made 200 holders of two files send 7,600 subscriptions within one second.
