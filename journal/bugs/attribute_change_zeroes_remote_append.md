# `touch` beside a dirty mapping zeroed another mount's appends

**Found by.** An independent tester (a model).

**How it showed.** 51 to 101 of 250 synced records were zeros.

**Cause.** The kernel always applies the size in the reply to `SETATTR` or `LINK`. That raised the size without dropping the last page first, so a write-back sent the zeros after the old size as stores.

**Fix.** While the file has a writable mapping, such a reply waits until no update is changing the size, and repeats the kernel's size. Only the update that a remote change waits for raises it. A truncate still carries its own size.

**Test.** `mapped_end::chmod_keeps_the_bytes_of_a_remote_extension`.

**Cost.** Those calls can wait for one update of the size.
