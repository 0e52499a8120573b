# A repeated restore called a restriped file outdated

**Found by.** An independent tester (a model).

**How it showed.** Intact files that nobody had written lost their names.

**Cause.** Returned disks had the frozen objects that the first restored cluster had freed. They were taken for another history.

**Fix.** A restore skips 2^36 object IDs, so a smaller gap shows that the object was replaced before it.

**Test.** `a_returned_object_is_no_other_history_if_it_was_replaced_before_the_earlier_restore`.

**Cost.** None.
