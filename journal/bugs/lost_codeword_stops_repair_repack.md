# One lost codeword left the rest of its object without parity

**Found by.** An independent tester (a model).

**How it showed.** One of six servers was lost, and the repair found one bad block. The later loss of a second server cost 62 of 100
MiB.

**Cause.** That repair is a repack, and its fill stopped at the first chunk that it could not read.

**Fix.** A fill from frozen objects stores the intact parts of such a chunk, and continues. It tries the lost chunks again at the end,
and records no progress past the first.

**Test.** `a_repack_continues_after_a_lost_codeword`.

**Cost.** Up to 1.5 MiB of memory for an object with lost chunks. After 65,536 of them the fill starts at the first again.
