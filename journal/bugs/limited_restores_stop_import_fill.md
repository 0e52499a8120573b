# One user's limited restores stop an import's fill

**Found by.** An independent tester (a model).

**Symptom.** During an import, a user ran `restore --detach -W 1K` on 300 files. After 60 s, none of another user's 100 files of 2 bytes was filled.
Without `-W` that took 1 s.

**Cause.** An import has 256 concurrent fills (`controller/src/background/imports.rs`). `fill_file` keeps its slot until the
file no longer needs the source, also if a user has limited that restore.

A second queue was behind it: each limited restore took the copy slots of its whole size for 2 s in turn.

**Fix.** A restore that is limited or paused by its ID does not count toward the 256. Any limited restore takes the slots for the bytes that it copies in its
2 s, so up to 64 slow ones share a slot.

**Result.** The other user's files were filled after 1 s.

**Test.** `limited_restores_do_not_delay_the_fills_of_other_files`.
