# Where the time of a slow call goes

Most stalls under load were never traced, because a mount reported only a histogram of durations. Now each wait in the client holds a guard
with its cause (`client/src/slow_calls.rs`), and a pending call's time goes to its oldest guard.

These options were rejected on paper, and not built:

| Option | Why not |
|---|---|
| `tracing` spans | They cost an allocation and a subscriber's lock for each fast call, and a program that uses the library may have no subscriber. |
| The cause that was pending last in a poll | A call on several stripes does not poll its slow request again when a fast one ends, so it would blame the fast server. |
| A guard at each request to a storage server | A wrapper of the transport covers replicas, shards, coordinators and clock samples at once. |
| A fixed number of log lines per second | Hundreds of calls of 1 s would hide the one of 9 s. A call that is 25% slower than the last logged one always gets a line. |
| The server's time as the call's duration minus the time in the network | It would blame the disk for the wait for a connection. The transport records when it wrote the request instead. |

A reply tells only how long the server held the call, so `disk` includes the other copies and the archive tier. A call that completes in its
first poll reads no clock. Any other pays for one timer, two clock reads per poll and a few allocations; that cost was not measured.
