# Open: late steps give a reader a wrong size until the next update

**Found by** [the model of the kernel's size](../kernel-size-model.md).

**Symptom.** A mapping or `sendfile` finds the end of the file too early or too late, although the change has returned.

| Exception in the model | Order |
|---|---|
| `WriteBeforeEarlyRaise` | A remote write ends within a committed local extension, so it sends no recall, and returns before the early raise. If that raise or its request fails, the kernel lacks the extension until the update. |
| `TruncateBesideExtension` | A remote truncate overlaps a local write or `fallocate`, whose raise follows the refresh. |
| `UnleasedTruncate` | A remote truncate returns without a recall, and an earlier extension is applied after the next refresh. |
| `UnleasedForcedReply` | A forced reply is applied after the lease is lost, or that of a truncate or `CREATE` replaces the inflated size. |
| `ObsoleteRaise` | An update's raise follows the forced reply that has ended that update. |
| `DeferredExtension` | After a lost lease or a new worker, a remote extension is acknowledged during a local size change. |
| `LeaseLossDuringInflation` | The lease ends between the choice of an inflation and its notification. |
| `ExtensionOfPreviousWorker` | The record of an extension is not persistent, and its caller applies it after the next worker's refresh. |
| `OvertakenInflatedAppend` | The caller of an append at the inflated size sleeps for 100 ms, and then inflates the size again. |

**Fix.** None was built. A page read [raises an unknown size](reload_beside_fallocate_loses_store.md), so that the write-back includes a store to the last page.

**Test.** In `kernel_inode::state::model`, `a_remote_write_within_a_running_extension_is_visible` is expected to fail, and `each_exception_is_reachable` shows the others.
