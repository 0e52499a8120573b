# Frequent sweeps starve a fill

**Found by.** The simulator.

**Symptom.** A fill whose fragments took longer than 16 sweep intervals never ended.

**Cause.** Each sweep voids the fragments in flight. The interval doubled while the fill made no progress, but only four times.

**Fix.** It doubles without a limit while the fill is running. The limit stays for a fill that is paused or failing, so that its file's
garbage is still bounded.

**Test.** `a_fill_ends_although_its_fragments_take_longer_than_the_sweep_interval`, whose second interval failed without the fix.

**Cost.** Garbage stays until such a fill has stored a chunk.
