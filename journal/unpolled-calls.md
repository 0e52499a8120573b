# Calls that are not polled

A library call holds state for which other calls wait: send credit, its turn in a shared query, the first fetch of a cached block, or the search for the leader.
A Rust future runs only while it is polled, and `StreamExt::buffered` polls none while its loop's body runs. Read-ahead of 16 blocks with `get_size` in the body
[hung in 3 of 3 runs](bugs/buffered_calls_deadlock_client.md).

| Option | Result |
|---|---|
| Document that calls must be polled | Not built: the usual way to bound concurrency would stay a deadlock. |
| Move each shared state to a task of its own | Not built: there are over ten, and send credit belongs to the call itself. |
| A timer adopts a call that was woken and not polled | Not built: each round of such a loop would wait for the timer. |
| Spawn each call, and abort its task at the drop | Not built: an abort is asynchronous, so an unlock could pass the write before that counts as dropped. |
| Poll the call once, then share it with a task | Chosen |

The call is behind a mutex. Its task polls it, and its caller's drop destroys it on the caller's thread. Calls on a `File` run that way, and so do each shared query and each request to the leader.
A mount polls all its calls, and its journal is local to the caller's task, so it spawns nothing.

The first version stored a mount's call inline. That nested the benchmark's futures beyond the compiler's recursion limit, which a user's program could have met too, so each call is boxed.

`stripefs bench` with 16 library writers on three busy CPUs showed no cost, in three alternating runs of a development build. Writes of 4 KiB reached 21.2 to 22.0 MiB/s before and 22.1 to 22.7 after,
and those of 1 MiB 393 to 497 and 430 to 482.
