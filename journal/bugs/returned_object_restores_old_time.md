# A lost object's return undid a `touch`

**Found by.** A model, in the source.

**How it showed.** In an in-memory cluster, an archived file's modification time was set while its disks were lost. After their return and a
restripe, the file had the time of its last write again.

**Cause.** A sealed file's generation is confirmed without its lost objects. That dropped the pending change that clears their times.
A pending truncate prevents such a confirmation.

**Fix.** `ConfirmPartialGeneration` keeps the last pending change in the record.

**Test.** `a_time_that_is_set_while_an_object_is_lost_survives_its_return`, which failed without the fix.

**Cost.** One more variant of a stored command.
