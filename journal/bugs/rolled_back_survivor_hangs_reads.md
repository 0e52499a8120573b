# Reads hung if only one rolled-back disk had the sealed file

**Found by** an independent tester (a model), in the fix for [rolled-back disks](../rolled-back-disks.md). Release 0.5.0 answered `EIO`.

**Symptom.** Three disks were rolled back: one to after the seal of some files, and two to before their creation. The servers started 2 s apart, that with the files last.
`wait` and the reads of 11 of 24 files never returned.

**Cause.** The first registration started a write set with the replica that this disk had lost, and a replacement on a server that still counted as up. That server then returned
rolled back too. No member could fence this write set, but the leader did not ask for the replica, because its disk had not restarted since that epoch. The proof of the last disk
then kept the first write set from counting as lost.

**Fix.** The leader also asks a disk that has restarted since an earlier unfenced write set. So the object is committed as lost.

**Test.** `failures::rollbacks::a_read_returns_if_only_one_rolled_back_disk_has_the_sealed_file`.

**Cost.** One more `FindAbsentReplicas` for such a member, only after a refused fence or while another write set of the object is in doubt.

**Second fix.** The file was then damaged, although one disk had all of it. So the leader now starts no such write set: after a member has registered with a rolled-back disk, a failover waits
for a heartbeat of another member, as it already did after the loss of a disk. Skipping the fence was rejected, since it needs a proof that the write set never acknowledged a write.

That exposed another loss. One object recovered early, the leader sealed its file again to recount the stored bytes, and the disks that returned later had no seal as their proof. A recount
now waits for a heartbeat of every member. `a_sealed_file_survives_on_the_rolled_back_disk_that_returns_last` and `a_closed_coded_file_survives_the_rollback_of_all_disks` test both.
They cost up to one heartbeat for each failover after a rollback.
