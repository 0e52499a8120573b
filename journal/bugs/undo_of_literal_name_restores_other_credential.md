# `credential revoke --undo` of one name restored another

**Found by.** An independent tester (a model), in [the fix for names that look like lists](revoke_splits_name_with_comma.md).

**Symptom.** `ops2` and, with `--name`, `ops[2]` were revoked separately. `--undo 'ops[2]'` restored both.

**Cause.** The undo expanded every revoked name that parses as a list.

**Fix.** A revoked name is one name, unless it lists several hosts that are all revoked too, as the revocation of that list leaves them. Only `--name` tells that from separate revocations
of the same names.

**Test.** `setup::a_revoked_list_includes_the_name_with_its_text`.

**Cost.** The undo of a list with one host, or with a host that is already accepted, has to be repeated, as it says.
