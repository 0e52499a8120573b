# Stores of zeros were lost after a truncate

**Found by** an independent tester (a model), in the first version of [the evidence for replies](../unapplied-replies.md).

**Symptom.** A program stored zeros over another mount's write just after the size of its own truncate. The file kept that write, despite `msync`.

**Cause.** The truncate's lock call waited behind other holders, so the page was filled as if the kernel could still zero it. Zeros in it did not count as stores.

**Fix.** Such bytes are exposed only if the size was changed beside the reply, and for a truncate only until a refresh is accepted. A `setxattr` request counts as evidence.

**Test.** `stores_of_zeros_count_after_a_refresh_has_followed_a_truncate`.
