# Overwrites of a released file take the headroom (open)

**Found by.** A review of the code (a model).

**How it showed.** In a pool at its limit, the overwrite of a released file took half of the headroom.

**Cause.** An overwrite needs no budget, but these bytes were only in the tier, so it frees none.

**Fix.** None. Counting such writes as growth was tried, and undone, because it broke the promise that overwrites succeed
(`released_file_overwrite_gets_enospc`).

**Test.** The expected-failure test `released_file_overwrites_take_headroom`.

**Cost.** None.
