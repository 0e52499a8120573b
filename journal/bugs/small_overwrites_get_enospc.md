# Small overwrites of coded files took the headroom

**Found by.** An independent tester (a model).

**How it showed.** Files that took 83% of the offered space were overwritten in 64 KiB calls, and got `ENOSPC` after 231 of 384
MiB.

**Cause.** An overwrite needs no budget, but a small one replaces coded bytes by whole copies, and a partial one frees nothing.
Only the repack after a day returned those bytes.

**Fix.** Beyond its growth budget, a primary reports such a write as an expansion. In a pool that is 95% full, a sweep then
measures the file, which is repacked once it has 3% of excess. Expansions get 1/32 of the free space per heartbeat, and are
delayed beyond that, so that the repack still fits. In such a pool the scan for loosely packed files ignores their age.

**Test.** `partial_overwrites_of_codewords_succeed_and_return_the_headroom`.

**Cost.** In a nearly full pool, a file under small overwrites is copied again and again, by up to 32 bytes for each byte of
expansion.

**Failed attempt.** The first version delayed writes only once the pool was 95% full. The usage lags, so a fast writer had filled
the targets by then.

**Open.** A file that is larger than the free space cannot be repacked (`large_file_overwrites_get_enospc`). That needs a primary
that recodes ranges in place, which is a new kind of mutation, and was not built.

The same holds while a stopped server has taken the headroom (`small_overwrites_fail_after_approved_stop`, found by a reviewing
tester, a model). The other targets are then full before the pool counts as nearly full. No fix was tried.
