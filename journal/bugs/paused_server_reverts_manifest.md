# A paused server reverted a manifest

**Found by.** An independent tester (a model).

**How it showed.** `tier extract` gave a file its old mode and owner.

**Cause.** The server applied an old update after later ones, and those fields had no version.

**Fix.** Updates are objects of their own, with a version for each field. One replaces the earlier ones only after it has been
read back.

**Test.** `a_delayed_update_undoes_no_later_one_and_none_overwrites_the_manifest`.

**Cost.** None.
