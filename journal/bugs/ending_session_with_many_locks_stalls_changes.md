# The end of a session with many locks stalled all changes

**Found by.** A review of the source by a model, and then reproduced by pausing a mount that held locks on 256 files.

**Cause.** One `EndSession` deleted all of them in the serial apply.

**Fix.** From the finalization on, `ReleaseSessionLocks` first deletes those of whole files, about 4,096 at a time. It evicts the session, so that no later
leader renews one that has lost a part of its locks.

| Locks | Another user's longest `mkdir`, before and after | Growth of a replica's memory |
|--:|--:|--:|
| 2,560 | 0.03 s, 0.04 s | 9 MiB, 8 MiB |
| 25,600 | 0.41 s, 0.20 s | 23 MiB, 18 MiB |
| 256,000 | 4.5 and 7.7 s, 0.24 s | 260 and 289 MiB, 77 MiB |

The machine was overloaded. One further run of the largest size after the fix did not end within 270 s, and its log was not kept.

**Test.** `many_locks_are_released_in_steps_after_which_no_leader_renews_their_session`.
