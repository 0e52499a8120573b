# A full target refused a punch that would free 184 MiB

**Found by.** An independent tester (a model), in the first version of [the allowance for punches](../full-targets.md#punches).

**Symptom.** After 4,096 punches that each freed 4 KiB, every further one got `ENOSPC`, whatever it would free.

**Cause.** The allowance returned only once the target had space. Those punches freed 16 MiB, and the target lacked 50.

**Fix.** Beyond the allowance, the primary looks the range up, and admits a punch that frees 512 bytes.

**Test.** `a_full_target_refuses_punches_that_free_no_space_until_it_has_space_again`.

**Cost.** One read of the index for each such punch.
