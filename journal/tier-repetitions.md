# Repeating silent S3 requests

**Problem.** One lost reply stalled a read for 60 s, and all deletions or manifest updates for 300 s. The timeouts are long on purpose:
[short ones failed every transfer of a slow link](tier-rate.md).

| Option | Verdict |
|---|---|
| Timeouts of seconds for requests without a large body | Not built. A service with a long time to the first byte would fail every request. |
| Repeat in each caller, as reads already did after 60 s | Not built. Six kinds of caller need it, and none sees the bytes arrive. |
| A delay that follows the longest recent request | Not built. One reply after an outage of 100 s would raise it to 400 s for 27 minutes. |
| Repeat in the HTTP client, beside the original, once no byte has arrived for 2 s | Chosen. The read took 2.1 s instead of 60.1 s. |

- The original is never cancelled by a repetition's silence or error, so a slow link fails nothing. Its progress cancels the repetition.
- A repetition uses a new connection. Only its success, 404 or 416 counts. A silent one is replaced after 2, 4, and at most 32 s.
- At most 32 uploads and 32 other requests of a server are being repeated. Of 512 requests that each took 3 s, 32 were repeated.
- An upload's progress is invisible, so it first gets four times the duration that the last upload of 256 KiB or more suggests, or 4 s for each MB before
  the first. When a link becomes much slower, the uploads that are running share it with their repetitions, until one has ended.

## Why a late request is harmless

The service can execute the abandoned one of the two later, as it could after any timeout, and as when the leader repeats a call on another server.

| Request | Reason |
|---|---|
| A chunk or manifest | A copy's ID stands for one content. One that arrives after the copy's deletion is found by the search for orphans. |
| An update of a manifest | Its key is the checksum of its content, and its fields have versions. |
| A deletion | It names the keys of a retired copy, a replaced update or a pruned backup. None is used again. |
| `abandoned-copies` | This is the one key whose content changes. A write would have to arrive after the next `--abandon-copies` at the same location. |

This is an argument from the source. No test delays a request in the service.

**Cost.** The client copies a reply's body once, as `object_store` did before. A body that fails midway is requested again from its start.
