# An exhaustive model of the kernel's size

**Decision.** `crates/fuse/src/kernel_inode/state/model` explores every order of a few calls on one file with stateright. It covers the size. **It has no pages.**

**Problem.** Two rounds of single fixes had not converged, and the invariants of [unapplied replies](unapplied-replies.md) were only argued. A reproducer shows one order.

```sh
cargo test --package stripefs-fuse --lib model                # about 1 million states, 7 to 10 s on four cores
cargo test --package stripefs-fuse --lib model -- --ignored   # over 20 million states, 5 minutes
```

## What it covers

| Part | Content |
|---|---|
| Local calls | `pwrite`, AIO writes and `RWF_APPEND` of one or two requests; `ftruncate` and `fallocate` with their probe; `chmod`, `stat`, `SEEK_END`; open, `CREATE` and close |
| Another mount | Up to two writes or truncates in sequence |
| Delays | Any step of a caller, a request or the update runs next, and any timeout can pass. |
| One fault | An error or a cancellation before or after the commit; a failed notification; a lost lease; a replaced worker |
| Invariants | The bounds contain `i_size`. An append is within the append offsets, and is inspected. No measurement is unexpected. A reader's size includes the changes that have returned, and excludes truncated bytes. A seek returns no inflated size. With a reader, only a truncate's reply finds another size, and its record says so. An idle mount has the true size and a lease, or the inflated size. |
| Progress | From each state, a path without faults lets all calls return and the mount become idle. That finds deadlocks, but not starvation. |

It checks the listed scenarios, and not their product. CI has each call beside one remote change, and each pair without one. The long run adds each fault, two remote changes, and the pairs
at the inflated size or beside a remote write, for the calls of one request. Of the 45 pairs beside a remote truncate, 11 passed once and the others were not finished.

| | |
|---|---|
| **Called** | `CacheState`, with its persistent records |
| **Transcribed** | The kernel, from Linux 6.12. All asynchronous code that calls the state: `kernel_inode/{mod,updates,evidence,early_raise,size_checks,truncation,table}.rs` and the handlers in `operations`. A change there does not change the model. The lease is one flag, and not `LeaseState`. |
| **Omitted** | Pages, stores, write-backs, reads, punches and copies, and so invariants 3 to 5. A second complete mount, and so the cycles of acknowledgements. Changes of permissions, evicted slots, callers without a thread ID or readable flags, and a mount that cannot call itself. Resent requests: a worker is replaced only while it serves none. Parallel requests of one call, concurrent calls of a refresh, detached notifications, and missed wake-ups. |

## It can fail

A `Defect` omits or falsifies a call of the state, so the product has no switch. That imitates 0.5.0, whose own code was not explored. The counterexample must contain the reproducer's events in their order.

| Defect | Order |
|---|---|
| An extension counts as applied | `failed_aio_write_makes_append_overwrite`, `killed_limited_write_makes_append_overwrite_data`, and `preempted_`, `limited_` and `waiting_write_hides_synced_write` |
| A closed file's reply is forgotten | `preempted_chmod_makes_append_overwrite` |
| A recall waits for no extension | `preempted_append_exposes_bytes_past_end`, as far as the size |
| A lost lease inflates the size beside a forced reply | `long_preempted_chmod_discards_stores`, as far as the size |
| No measurement | With either of the first two, the append overwrites. With the measurement it does not, in those orders. |
| A timeout counts as evidence, a failed raise as done; no record for the next worker or of `CREATE`; no lock call | No reproducer has these for the size alone. |

## What it has found

None of these was run on a mount. Each fix in the state was also reverted by hand, and a test failed. For a fix in the transcribed code, the test shows only that the order is safe.

| Bug | The wrong size lasts |
|---|---|
| [A size change that fails after its commit](bugs/interrupted_size_change_keeps_old_size.md) | While the mount is idle |
| [An obsolete refresh after an inflation](bugs/obsolete_refresh_undoes_inflation.md) | The same |
| [A failed long append at the inflated size](bugs/failed_long_append_keeps_inflated_size.md) | The same |
| [An extension without a lease](bugs/unleased_extension_undoes_truncate.md) | The same |
| [`chmod` at the inflated size](bugs/chmod_replaces_inflated_size_without_lease.md) | Until the next update |
| [A remote extension between two size changes](bugs/extension_between_size_changes_is_deferred.md) | The same |
| [A notification after a forced reply](bugs/obsolete_notification_exceeds_bounds.md) | The same |
| [A raise after the reply to a `chmod`](bugs/long_preempted_chmod_discards_stores.md) | None, but the caller discards pages |
| [A measurement beside a raise](bugs/measurement_beside_raise_is_misread.md) | None |
| Open: [`CREATE` of an open file](bugs/create_of_open_file_undoes_size.md) | While the mount is idle |
| Open: [the model's exceptions](bugs/late_steps_give_brief_wrong_size.md) | Until the next update |

## Options

| Option | Outcome |
|---|---|
| Bound the number of versions, to find livelocks | Failed. A refresh rightly repeats for as long as an early raise is delayed. The fingerprint now has the rank of each version. |
| A state without successors as a deadlock | Rejected. The waits for a marker and for a refresh poll, so the model searches backwards from the finished states. |
| A clock | Rejected. Every step has one fixed time, and a timeout passes the deadline that the state has returned. |
| Pages | Not built. Their decisions are in asynchronous code outside the state, so the model would check its own transcription. They must first become methods that return an action. |
| Let an acknowledgement wait for the update after a late early raise | Not built. The acknowledgement can precede the raise anyway, and the parallel requests of one call could renew that wait. |

**A wrong guess.** The false report of an unexpected size was first fixed for sizes that a reply sends during the measurement. The pairs of calls then showed the same for a raise.
