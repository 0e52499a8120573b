# An incomplete replacement could not serve the bytes that it had

**Found by.** An independent tester (a model).

**How it showed.** After the last complete copy was lost during a rebuild, every read of the object hung, also of bytes that were written to
the replacement.

**Cause.** A primary served no read before it was complete, and nothing noticed that it could never become complete.

**Fix.** An incomplete primary serves a range whose bytes are all newer than the newest version that it lacks. Other reads wait as before.
They fail with `EIO` once only incomplete members remain and they have found no source. A truncate to 0 makes a replica complete.

**Tests.** `an_incomplete_replacement_serves_the_new_bytes_and_fails_the_others`.

**Cost.** A read that must wait for an incomplete primary reads its disk twice.
