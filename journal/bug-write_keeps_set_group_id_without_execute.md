# A write kept a set-group-ID bit without group execute permission

**Found by.** An independent tester (a model).

**Symptom.** A user outside the file's group wrote to a file of mode 2666, which kept that mode. On ext4 it became 0666. 0.3.0 does the same.

**Cause.** `has_privileges` counts the bit only with group execute permission, so the mount does not request its removal.

**Open.** No fix was built. This bit's removal depends on the writer's groups, but a mount requests the removal only once for each generation.
A member's write would use up that request. A fix needs the mount to check each writer's groups, without a metadata request for each write.

**Test.** The expected-failure test `write_keeps_set_group_id_without_execute`.
