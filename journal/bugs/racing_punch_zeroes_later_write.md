# A punch erased another mount's later write

**Found by** an independent tester (a model).

**Symptom.** In 4% of the rounds, a mapping had zeros in place of a write that followed a punch. A store to that page then wrote them to the servers.

**Cause.** The caller zeroes a partly punched page in place. The page had been filled again with the write, so those zeros differed from its copy.

**Fix.** Until the evidence, recalls of the range wait and reads fill it with zeros. The mount then drops those pages. See invariant 3 of [unapplied replies](../unapplied-replies.md).

**Test.** `late_replies::late_reply_to_a_punch_zeroes_no_later_remote_write`, `punch_delays_the_recalls_of_its_range_and_drops_the_pages_that_were_filled`.

**Cost.** Two mounts with pages that punch the same bytes at once each wait 100 ms.
