# `FALLOC_FL_KEEP_SIZE` kept new set-ID bits

**Found by.** An independent tester (a model).

**Symptom.** 28 of 40 files kept the bits that another mount had just set.

**Cause.** By the source, the call reaches no storage server, so the mount does not learn of the new generation.

**Open.** No fix was built.

**Test.** The expected-failure test `fallocate_keep_size_keeps_privileges`.
