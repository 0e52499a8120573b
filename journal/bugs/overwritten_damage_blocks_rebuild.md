# A rebuild never ended after the lost bytes were overwritten

**Found by.** An independent tester (a model).

**How it showed.** One lost disk and one bad block cost two blocks of a codeword, which the owner wrote again. The file was readable,
but stayed degraded.

**Cause.** A sync must decode a whole fragment, including blocks that no extent refers to, and nothing rewrote the live rest.

**Fix.** A sync that cannot decode a fragment reads its live slices, and reports only the unreadable ones as lost. If none is, the
controller queues a repack. Its fill reads the slices one by one if the bytes between them are lost.

**Test.** `a_rebuild_ends_once_the_lost_bytes_of_a_codeword_are_overwritten`.

**Cost.** The whole file is rewritten.
