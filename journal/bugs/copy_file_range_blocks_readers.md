# A long `copy_file_range` blocked `stat`, `open` and reads

**Found by** an independent tester (a model).

**Symptom.** After SIGHUP or a remote `chmod`, calls on the destination waited for the end of the copy, 12 to 28 s.

**Cause.** One request served the whole length, and the kernel accepts no attributes meanwhile.

**Fix.** The call returns a short count after 1 s.

**Test.** `write_backs::long_copy_file_range_returns_a_short_count`.

**Cost.** A program must repeat the call, as `copy_file_range(2)` requires.
