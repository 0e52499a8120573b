# A mount with a slow link showed old times after a step back of the clock

**Found by.** The source of [the cluster clock](../cluster-clock.md#just-after-a-step-back). It was a known issue without a test.

**How it showed.** The leader's clock stepped back by an hour while the replies to one mount's renewals were delayed. That mount's `stat` showed the times from before another client's write.

**Cause.** A client trusted its estimate for 1.5 s after a reply's arrival, and writers waited 2 s after a step. A reply that left before the step and took over 0.5 s outlasted that wait.

**Fix.** The estimate also expires 2.3 s after the renewal's request, which certainly precedes the leader's reading. Writers and the leader wait 2.5 s. No delay changes that order.

| Option | Result |
|---|---|
| Count the 1.5 s from the request | The leader holds each renewal for 1 s, so an idle estimate is 1 to 2 s old. Half of all `stat` calls of unsealed files would ask the leader. Not built. |
| Infer the delay from the best earlier sample | A constant delay is invisible. Not built. |
| Count only from the request, for 2.3 s | After an early reply, the estimate would outlast the 2 s of a writer of 0.5.0. So both limits apply. |

**Test.** `clock_steps::a_mount_whose_renewals_return_late_sees_a_write_after_a_step_back`.

**Cost.** After a step back of over 20 s, writes pause for 2.5 s instead of 2 s. So do changes after a step forward while a client is silent. With a round trip of over 150 ms
instead of 500 ms, some `stat` calls of unsealed files ask the leader. Beside a writer of 0.5.0, a delayed reply still leaves a window of up to 0.3 s.
