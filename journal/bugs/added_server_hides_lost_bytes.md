# Two incomplete copies copied without end, and hid lost bytes

**Found by.** An independent tester (a model).

**Symptom.** The source of an unfinished rebuild was removed. With a spare or an added server, reads waited instead of failing, and `status`
showed no `DATA_DAMAGED`. 0.3.0 has it too.

**Cause.** A replica that covers no version fetches its source's first chunk without asking what that source covers. If that is nothing
either, each pass copies the chunk again, which counts as progress.

**Fix.** A pass discards the chunk of a source that has no version to supply.

**Test.** Seen failing without the fix: `lost_bytes_give_an_error_after_the_loss_of_the_source_of_an_unfinished_rebuild`.

**Cost.** None.
