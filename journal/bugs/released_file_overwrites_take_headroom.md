# Overwrites of a released file take the headroom

**Found by.** A review of the code (a model).

**How it showed.** In a pool at its limit, the overwrite of a released file took half of the headroom.

**Cause.** An overwrite needs no budget, but these bytes were only in the tier, so it frees none.

**First attempt.** Counting such writes as growth was undone, because it broke the promise that overwrites succeed
(`released_file_overwrite_gets_enospc`). That promise and the headroom cannot both hold for bytes that take no space yet.

**Fix.** A file becomes writable only once its restore has a reservation, which covers all later overwrites.

**Test.** `the_first_write_to_a_released_file_needs_the_space_of_its_restore`.

**Cost.** The first write gets `ENOSPC` if the restore does not fit. A truncate lowers what it needs.
