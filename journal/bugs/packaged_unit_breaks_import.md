# The package's unit breaks every import

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Under `stripefs-server.service`, each read of an imported file gave `EIO`.

**Cause.** `RestrictSUIDSGID` makes `openat2` fail with `ENOSYS`, and no check imported a tree under the units' filters.

**Fix.** A path is opened with one `openat` and `O_NOFOLLOW` for each component.

**Test.** `packaging/check-import`, which `check-deb` runs. It starts each node with the filters and the capabilities of its unit, and fails for a directive
that it does not know.

**Cost.** Two system calls for each component of a file's path, once for each object.
