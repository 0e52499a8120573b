# A drain deletes files from the trash

**Found by.** An audit of the promises.

**Symptom.** A drain that left a pool too few failure domains deleted the files of the trash that had more copies. `undelete` then returned an older file of that name.

**Cause.** That was meant to keep the drain from waiting. But a new server or a cancellation ends that state.

**Fix.** The drain waits, and `status` says that the file is in the trash. `undelete` fails if the last file of a name has left the trash.

**Test.** `a_drain_moves_the_trash_and_waits_if_it_has_no_destination`.

**Cost.** Such a drain needs `trash empty`, or waits for the retention.
