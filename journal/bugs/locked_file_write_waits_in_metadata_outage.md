# Two kinds of write wait in a metadata outage

**Found by.** An independent tester (a model).

**Symptom.** Without a metadata majority, writes to a locked file waited from 28.5 s on, and so did the first write after an `open`.

**Cause.** A write under a lock needs the session's lease. A sealed file needs an unseal.

**Fix.** None: safety needs both waits, and `docs/user/guarantees.md` now lists them.

A client cannot tell a lost majority from its own partition, in which another client gets the lock after 36 s. A write after its lease could overwrite that holder's.

While a file is sealed, the leader answers `stat` alone and other clients cache its data, so a write that bypassed the leader would make both stale. Unsealing at each `open` for writing would avoid the wait, and was built. It made an archived file dirty without any write, so that `release` refused it (`a_client_with_the_layout_from_before_a_release_sees_later_writes`), and `touch` would have done the same. It was dropped.

**Test.** None.

**Cost.** None.
