# `FALLOC_FL_KEEP_SIZE` kept new set-ID bits

**Found by.** An independent tester (a model).

**Symptom.** 28 of 40 files kept the bits that another mount had just set.

**Cause.** The call reached no storage server, so the mount learned of the new generation only from a refresh in the background.

**Fix.** The call confirms its layout with the object that an extending `fallocate` would change.

**Test.** The system test `files::an_allocation_that_keeps_the_size_finds_a_new_set_user_id_bit`, which failed without the fix.

**Cost.** One storage request for each such call, which now waits for an unreachable object like the other modes. It needs no metadata majority.
