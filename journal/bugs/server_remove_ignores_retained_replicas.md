# `server remove` accepted a stopped server with retained shards

**Found by** an independent tester (a model).

**Cause.** The check for a repeated restore skipped each server that a file references, although a stopped one can then be removed.

**Fix.** It skips only those that are up.

**Test.** `only_an_explicit_flag_gives_up_what_a_repetition_needs`.
