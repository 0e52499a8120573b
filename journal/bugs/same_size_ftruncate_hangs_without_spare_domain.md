# A truncate to the same size waited for a second copy

**Found by** an independent tester (a model).

**Symptom.** With one of two servers down, `ftruncate` to the file's size hung, while any other size worked.

**Cause.** That shortcut records the times with a mutation, which needs two copies.

**Fix.** It takes the general path if the object's route is read-only, or after 1 s.

**Test.** `a_truncate_to_the_same_size_waits_for_no_second_copy`.

**Cost.** If a server needs over 1 s, the call starts a new generation like any other truncate.
