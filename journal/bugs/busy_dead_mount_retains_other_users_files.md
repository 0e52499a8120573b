# A busy mount that died with the leader retained files that it never opened

**Found by.** An independent tester (a model).

**Symptom.** After 300 opens, a mount and the leader were killed. Another mount's file then kept its quota charge after its unlink.

**Cause.** To save commits, a session with over 64 opens in a second listed whole ranges of file IDs as open.

**Fix.** That optimization is removed, because any superset retains files in vain.

**Test.** `a_burst_of_opens_retains_neither_closed_nor_unopened_files` in `crates/metadata/tests/service/sessions.rs`.

**Cost.** [One metadata commit for each open](unlinked_open_file_lost_after_pause.md). Concurrent opens share it.
