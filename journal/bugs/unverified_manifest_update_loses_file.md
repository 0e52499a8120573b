# An update of a manifest could destroy it

**Found by.** An independent tester (a model).

**How it showed.** The tier stored one write corruptly. `release` succeeded, and the file gave `EIO`.

**Cause.** The first version of manifest updates, a fix of the same release, overwrote the only manifest without reading it back.

**Fix.** Updates are objects of their own, with a version for each field. One replaces the earlier ones only after it has been
read back.

**Test.** `a_delayed_update_undoes_no_later_one_and_none_overwrites_the_manifest`.

**Cost.** `tier list`, `tier extract` and a metadata restore send one listing for each copy.
