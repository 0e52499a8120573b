# Servers without the tier blocked restores

**Found by.** An independent tester (a model).

**How it showed.** Reads of most released files hung, although four of five servers could reach the tier.

**Cause.** Only an object's primary fetches, and nothing reacted to its failure.

**Fix.** After an error, or a second of silence, a server that cannot read the tier's marker finds another one that can, and reads
through it.

**Test.** `a_released_file_is_readable_although_one_server_lacks_the_tier`,
`a_released_file_is_readable_if_only_one_server_reaches_the_tier`.

**Cost.** In an outage of the whole tier, each server with waiting reads asks six others for the marker once a second.

**Failed attempt.** A primary whose fill failed passed its role to another member. That did not help if both lacked the tier, or
if the fill was paused or waited for space, and so made no call (`waiting_restore_keeps_primary_without_tier`).
