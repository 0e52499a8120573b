# `close` hid a failed write-back

**Found by** an independent tester (a model).

**Symptom.** With a full quota, the `close` of the descriptor that had stored succeeded, and another descriptor got the error.

**Cause.** The failure was recorded on the handle that was mapped last.

**Fix.** It is recorded on every `O_RDWR` handle of the file.

**Test.** `mappings::failed_write_back_is_reported_to_every_descriptor`.

**Cost.** A descriptor that has stored nothing reports it too.
