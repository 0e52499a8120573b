# Many mounts open one file

**Decision.** Beyond eight clients, an open for writing takes no lease on the size, and the leader asks the objects for the size in shared rounds.
Such an open contacts no storage server. **The goal of 1.5 s at 3,000 mounts is missed:** 750 mounts on 16 machines took 2.1 s.

**Problem.** The kernel queries a file twice before it opens it, and the open subscribed at every object. So each mount connected to each of the
file's servers, and each extending write then waited for all mounts that had not written yet.

Each mount opens a new file with 16 stripes, writes 47,008 bytes and closes it (`bench/many_mounts.c`). 300 mounts and 16 servers shared
8 cores, which were saturated. Each cell is one run.

| Version | Slowest, in s: without connections | With them | CPU of the servers in s, with them |
|---|--:|--:|--:|
| 5b332e5, without page leases | 1.65 | 0.71 | 1.9 |
| a02e94c | 4.13 | 1.88 | 3.9 |
| No lease after eight writers | 2.28 | 1.13 | 2.3 |
| Also the leader's rounds | 0.61 | 0.53 | 1.2 |

With 750 mounts and 62 servers of one core, the slowest open fell from 3.8 to 0.44 s with the leader's rounds. Reading one input of 64 KiB fell
from 1.7 to 0.69 s once the readers used all of its copies.

| Rejected from the source | Why |
|---|---|
| Answer the queries within an `open` with the layout's lower bound | overlayfs copies a file up within `open`, by that size. |
| Ask one object, which asks the others | That server would still accept a connection from every mount. |
| The leader serves small files | It would put file data on the link of all metadata calls. |

## What stays linear

- The transfer took up to 1.7 s of those 2.1 s. From the source, every new writer to a later component asks the oldest object for its subscribers, and
  publishes there while the first eight hold their leases. That is one handshake for each mount on one server. It was not profiled.
- A reader of an unsealed file still subscribes at every object: 1.7 s for the 300 mounts, against 0.35 s once it is sealed.
- An idle mount uses 0.5 to 0.7% of a core, against 0.1% at 5b332e5. Its supervisor wakes 55 times per second, and its worker 30 times.
