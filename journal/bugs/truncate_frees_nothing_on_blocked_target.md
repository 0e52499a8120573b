# A truncate frees nothing on a target whose writes wait for space (open)

**Found by.** An independent tester (a model). 0.5.0 hangs too.

**Symptom.** With two servers, another program took one target's reserve while writes were in flight. After a truncate or an `rm` of an idle file of 80 MiB,
they still waited 40 s later. `rm` with `trash empty` ended the wait. With a third server the writes moved.

**Cause,** as read from the source. A target with [waiting writes](../full-targets.md#a-write-that-does-not-fit) counts as stalled, so all objects leave it, and only
deletions of whole replicas reach it. Those writes report no shortage, so the trash keeps its files.

**Open:** no fix attempted yet. The target could stay healthy, and the primaries of the waiting writes report `MemberFull`. The move of a replica whose log cannot
take a new epoch would then need its own path.

**Test.** The expected-failure test `truncate_frees_nothing_on_blocked_target`.
