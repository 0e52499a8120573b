# A read hung after strided overwrites of coded data

**Found by.** An independent tester (a model).

**How it showed.** After 2 of every 4 bytes of one MiB were overwritten, a read of it never returned.

**Cause.** The reply repeated the whole reference for each remaining part, and exceeded the limit of a header. The client took that refusal
for an unreachable primary. Below the limit it sent one request for each part.

**Fix.** The parts of one write share its reference in a reply, and take about 2 bytes each. The client reads parts that are less than a
block apart with one request. A reply that would still be too large (4 Mi parts, or 15 MiB of distinct references) gives an error that names
the limit.

**Tests.** `the_cost_of_a_read_is_bounded_after_strided_overwrites` and `only_slices_that_no_reply_can_carry_are_refused`.

**Cost.** One more copy of the data of such a read.
