# I/O to a shared growing file waited for the metadata service

**Found by.** An independent tester (a model).

**Symptom.** Without a metadata majority, appends and reads waited once another mount had extended the file. Another tester reported it as `shared_file_io_hangs_without_metadata`.

**Cause.** Each update of the kernel's size asked the leader for the file's attributes.

**Fix.** In an outage, the update takes the size from the objects. An update that must also refresh the kernel's attributes still waits for the leader.

**Test.** `two_mounts_append_in_turns_without_the_metadata_service` in `crates/stripefs/tests/mount/outage.rs`. The first reproducer passes. In the second, only [the first write to a sealed file](locked_file_write_waits_in_metadata_outage.md) still waits.

**Cost.** None.
