# Mounts that read a checkpoint just after its close overload its primaries (open)

**Found by.** An independent tester (a model).

**Symptom.** 200 mounts closed a file of 25 objects, and read it during a drain on servers with 0.04 cores. Opens took 8 to 19 s, and reads up to 7.4
s. The same reads 20 s after the close took at most 1.5 s.

**Cause,** as read from the source. Until the seal, an open for reading takes a lease at a coordinator, and subscribes at every object
(`client/src/open_file/lease_holder.rs`). The seal and each swap of the drain start a new generation, at which every holder subscribes again.

**Open.** With [idle leases free of cost](../idle-leases.md#open), opens still took 10 to 13 s, and reads 2.9 s.

**Partial fix, not measured.** The leader now seals a closed file when over eight sessions open it for reading, and the further opens wait up to 2 s for that. In virtual time, at most 8 of 40 readers then
subscribe, instead of all (`most_readers_of_a_just_closed_file_contact_no_object`). The reproducer could not be run, because it needs eight idle CPUs. With a writer left, those opens wait for two rounds of renewals.

**Test.** The expected-failure test `read_back_after_close_stalls`.
