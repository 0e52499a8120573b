# `status` omitted a file whose only reachable copy was damaged

**Found by.** An independent tester (a model).

**Symptom.** With one server stopped and a bad checksum in the other copy, reads waited and `status --list-files` printed nothing.

**Cause.** The survey counted each complete, reachable member as readable, and did not visit a file with one offline target.

**Fix.** The survey asks the targets that report damage for their damaged replicas. A file whose reachable members are all damaged needs its
unreachable ones.

**Test.** `a_file_is_unavailable_while_its_only_reachable_copy_is_damaged` in `crates/system-tests/tests/system/status.rs`.

**Cost.** During an outage, a survey also reads the index of each damaged target.
