# An unsealed file with a lost object loses its intact stripes

**Found by.** A model, in the source.

**Symptom.** Both servers of one object were killed and removed while its file was open for writing. After the close, a read of another object got `EIO`.

**Cause.** A seal needs the size and time of every object, and no client gets the layout before its end. A change that begins before the leader
detects the failure has the same effect.

**Fix.** Barriers omit lost objects, and the file stays unsealed, so its size is a lower bound and is never guessed. See [the health of objects](../object-health.md).

**A truncate before the commit.** Routes report a loss at once, but the truncate's check used only the committed health. So a truncate could succeed after reads had failed, in 1 of 12 runs
of a test under load. The check now uses both.

**Test.** `a_truncate_of_an_open_file_fails_before_the_loss_of_its_object_is_committed`, `an_open_file_keeps_its_intact_stripes_and_has_no_known_end`, and on a mount `a_file_that_loses_an_object_while_it_is_open_keeps_its_intact_stripes`.
