# The library's `File::close` released another handle's lock

**Found by.** An independent tester (a model).

**Symptom.** One owner locked two ranges through two handles. After the close of the second, another client got the first range. The close of the first
released nothing.

**Cause.** The client kept one handle for each owner, that of its last grant, and released all of that owner's ranges or none.

**Fix.** Each range has the handle of its grant, and a close unlocks only those ranges. A mount's new worker assigns all of an owner's ranges to
the last handle, which suffices because a mount also releases by owner at each `close`.

**Test.** `a_close_releases_only_the_ranges_of_its_handle` in `crates/system-tests/tests/system/sessions.rs`.

**Cost.** A close sends one request for each range if its owner also locks through another handle.
