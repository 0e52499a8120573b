# A repeated restore preferred an old archive copy

**Found by.** An independent tester (a model).

**How it showed.** A restore without two servers released a file to its dirty copy, and the file was read. The repeated restore
with all disks kept the old content, listed nothing, and `fsck` called the current replicas orphaned.

**Cause.** The read created objects whose labels outranked those on the absent disks. Nothing recorded that they came from a
doubtful state.

**Fix.** A restore continues each doubtful file in a new branch: the bits of the generation from 40 count such restores. Labels,
manifests, backups and fragments all carry a generation, so no format changes. A repeated restore takes the earlier branch if its
objects are intact and the later one has replaced them. It lists the file unless the later branch has only read a copy.

**Test.** `returned_replicas_replace_the_old_copy_that_an_earlier_restore_has_read`.

**Cost.** None.
