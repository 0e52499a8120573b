# `credential revoke` splits a name with a comma or a bracket (open)

**Found by.** An independent tester (a model).

**Symptom.** The revocations of `Smith, Alice` and `ops[2]` exited with 0, and both credentials kept their access.

**Cause,** as read from the source. `credential issue --name` accepts both names. `list_names` in `revocation.rs` expands such an argument as a
host list unless a session has that name, and the cluster does not know which credentials exist.

**Open:** no fix attempted yet. `credential revoke --name` avoids it.

**Test.** The expected-failure test `revoke_splits_name_with_comma`.
