# A drain made small writes inline for 10 s or more

**Finder.** A trace of small records on modelled disks, on a loaded machine.

**Symptom.** In three of five runs, all mounts stopped batching at once after the drain, and stayed inline to the end. Up to 59% of the records were stored as whole copies. Three later runs on an idle machine did not show it.

**Cause.** By the source, the store lists an imported extent as overwritten if the replica has it already, as after a forwarded write. The frees check whether it is live, but the primary's report
of overwrites to its writers did not.

**Fix.** The primary reports only a part that is dead. None of nine runs on the loaded machine showed it afterwards.

**Test.** `an_extent_that_is_imported_again_does_not_pause_the_batching`

**Cost.** One lookup in the index for each such extent.
