# `chown(-1, -1)` kept the set-ID bits

**Found by.** A developer (a model), from a lead of an independent tester (a model).

**How it showed.** The mode stayed 6755, whereas ext4 clears both bits.

**Cause.** The kernel sends a `SETATTR` without any field.

**Fix.** Such a request of the owner or of root clears them.

**Test.** `permissions::chown_without_ids_clears_set_id_bits`.

**Cost.** One query of the attributes for that call.
