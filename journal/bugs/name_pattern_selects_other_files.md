# `--name` selected other files than the shell

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `run_??.nc` selected `run_é.nc`, and `run_[[:digit:]].nc` selected `run_d].nc` instead of `run_1.nc`. `policy add --size 1G` meant every size up to 1 GiB, and `--interval 60`
60 days. `find --pool Flash` and `--ost 99` printed nothing, as for an empty pool.

**Cause.** The matcher compared bytes and knew no classes, and nothing checked these arguments.

**Fix.** Patterns match characters of UTF-8. A class, a `/` or a backslash in brackets is refused with its cause, and so are the other arguments. A stored rule with such a
pattern fails its runs.

**Test.** The tests of `protocol/src/metadata/pattern.rs`, `a_purge_is_previewed_run_and_undone`, `find_names_the_cause_of_a_condition_that_cannot_match`.

**Cost.** Until the finalization, a rule acts only on names that also match byte by byte.
