# Namespace and sessions

**Conclusion.** Directory entries are keyed by a hash of the name, so each needs one row. A page of 1,000 names takes 1.7 ms
at 10,000 entries and 2.4 ms at a million, on the in-memory store. The POSIX rules are tested against tmpfs rather than a
model.

## Directory entries

A directory of a million entries needs lookup by name, and listing from a stable cookie at a cost that
depends only on the page.

The alternative, considered and not built, is a table by name and a second one by a sequential cookie. It
writes two rows per entry, and a program that recreates each name that it lists never reaches the end. The
chosen key is (directory, 59 bits of the name's BLAKE3 hash), and the cookie is that hash and a slot number.
The cost is that a listing is in random order, so `ls -l` reads inodes without locality.

Measured through the service on the in-memory store: one run of an `opt-level = 1` build, one caller, on a
busy machine. The figures show growth only, and say nothing about Raft or the disk.

| Entries | Create | Page of 1,000 names |
|---|---|---|
| 10,000 | 43 µs | 1.7 ms |
| 100,000 | 53 µs | 2.2 ms |
| 1,000,000 | 61 µs | 2.4 ms |

## What to compare the POSIX rules with

A model by the same author would repeat that author's misreadings, so the test runs each random operation on
tmpfs too, and compares the errno and the whole tree. On Linux 6.18, 40 seeds of 500 steps showed no
difference, as four users and as one unprivileged user. That took 12 to 26 s, so the suite keeps 12 seeds.

## Rules that came from reasoning about races

- **Refusals are recorded with the request ID.** Otherwise a delayed duplicate of a failed unlink, or of a
  lock request that timed out, succeeds after the client has reported the error.
- **Commands carry their term.** Orphan deletion and session expiry rest on a leader's memory, and the store
  would accept a stalled task's proposal once the same replica leads again.
- **Expiry counts confirmed time,** at most 1 s per confirmation. With elapsed time, a leader that wakes from
  a pause expires every session.
- **A grant never raises a lock's generation,** because its reply may be lost. Only the client's update does.
- **A blocked lock waiter does not delay later ones.** Strict arrival order adds deadlocks that Linux does
  not have. As on Linux, a stream of readers can therefore starve a writer.

Six rules were removed in one build to test the tests: the sticky bit, the refusal of locks during a
deletion, the cap on counted time, the wait for reassertion, the check for overtaken updates, and the write
lifetime in the lock release delay. Exactly the six corresponding tests failed.

## A late layout request

At 1162ce60, seed 252981 was the one failure among 19,500. A client released its lock at second 18.2 and unlinked the file. A `GetLayout` of its session
arrived at 20.3, although the client had sent none since the release, and took the lock again. The leader never asks the client about such a lock.

Asking after every first grant would be unsafe, because a client whose create is unanswered does not know the file yet and would release it. Asking only
after a `GetLayout` that found no lock works, and is [the fix](bugs/K20_late_layout_request.md).
