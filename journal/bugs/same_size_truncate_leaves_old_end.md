# A truncate to the same size left other mounts' old end of file

**Found by** an independent tester (a model).

**Symptom.** `ftruncate` to the size of another mount's running extension returned. A third mount then got `SIGBUS`, and lost stores after the old size.

**Cause.** The call succeeded because it had observed that size, but published the size 0.

**Fix.** It publishes the observed size and generation. See invariant 5 of [unapplied replies](../unapplied-replies.md).

**Test.** `a_truncate_to_the_same_size_publishes_another_clients_running_extension`.

**Cost.** One publication for each mount and size, if another mount holds a lease.
