# A write-only handle of the library could read

**Found by.** An independent tester (a model), from the source.

**Symptom.** `Client::open_file` with the mask 2 or 0 returned a handle through which a user without read permission read the file.

**Cause.** A handle recorded only whether it may write. For a mount, the kernel refuses such reads.

**Fix.** `read_at` fails with `AccessDenied` unless the mask had the bit for reading or executing. A mount's handles still read, to fill and compare pages.

**Test.** `a_handle_that_was_opened_without_read_permission_cannot_read` in `crates/system-tests/tests/system/files.rs`.

**Cost.** A program that opens with the mask 2 and reads must pass 6.
