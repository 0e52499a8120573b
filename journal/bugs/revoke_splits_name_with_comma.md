# `credential revoke` splits a name with a comma or a bracket

**Found by.** An independent tester (a model).

**Symptom.** The revocations of `Smith, Alice` and `ops[2]` exited with 0, and both credentials kept their access.

**Cause.** `credential issue --name` accepts both names. `list_names` in `revocation.rs` expands such an argument as a
host list unless a session has that name, and the cluster does not know which credentials exist.

**Fix.** A list also revokes the name with its text. An argument with a space is refused even if it has a comma, as the manual had said.
Refusing every list without a session was rejected, because the machines of a revoked list are usually down.

**Test.** `setup::a_revoked_list_includes_the_name_with_its_text`.

**Cost.** The revoked names include the text of each list. `ops[2]` still revokes `ops2` too; `--name` avoids that.
