# A repeated restore listed a current file as outdated

**Found by.** `data_on_lost_servers_is_reported_and_is_recovered_when_one_returns`, which failed in 1 of 375 runs.

**Symptom.** A second restore had the server that the first had lacked. It listed a file as `outdated`, and exited with 3.

**Cause.** The first restore's cluster confirms a sealed file's generations without its lost objects. If a repair then raised the generation,
the labels held that confirmation, and the returned object seemed to have missed it.

**Fix.** A sealed file's confirmation says nothing about an object whose history ends in an earlier branch.

**Test.** `a_returned_object_is_not_outdated_by_the_generations_that_omitted_it` in `crates/controller-state/src/restore/tests.rs`.

**Cost.** None.
