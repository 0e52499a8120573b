# `ok-to-stop` and `wait` ignored repairable damage beside lost bytes

**Found by.** An independent tester (a model), from the source.

**How it showed.** In a test, an object had one block without any intact copy. A second block was corrupt only on the primary, and the
stop of the backup's server was approved. `wait` ignored every damaged target while any file was listed as damaged.

**Cause.** Lost bytes keep every copy damaged, so both checks exempted them, but could not tell them from other damage.

**Fix.** A target reports a replica as unrepairable only if every repair of it has found that no other member has the bytes. Only that
state is exempt.

**Test.** `lost_bytes_do_not_hide_repairable_damage_from_the_stop_check`.

**Cost.** None.
