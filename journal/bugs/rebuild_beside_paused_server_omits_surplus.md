# A rebuild beside a paused server omitted needed surplus fragments

**Finder.** An independent tester (a model), before any release had [surplus fragments](../surplus-fragments.md).

**Symptom.** A writer's connections to one server broke, so some late fragments never arrived. Another server's disk was rebuilt while the first was paused. `wait` then reported full
redundancy, but the loss of two more disks gave `EIO` for 4 to 14 of about 720 records of a 3+2 file that was still open.

**Cause.** A sync decoded an absent surplus only if a regular fragment was confirmed to be missing, and a silent shard confirms nothing. We had accepted that to save work. A silent source also counted as lacking the surplus.

**Fix.** A surplus is needed unless all regular fragments are found. The one exception needs a disk that answers and is not being repaired, and a fragment whose own sync has been started.
The simulator's durability check also guessed the parity count of a dropped group. It now records each group.

**Test.** `a_sync_that_cannot_ask_for_the_late_fragment_restores_the_surplus`

**Cost.** A repair beside a silent shard restores all of its shard's surplus fragments, up to a tenth more at 8+2. They stay until that shard's next sync.
