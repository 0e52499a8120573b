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

**Cost.** In a nearly full pool, each codeword that a small overwrite has touched is rewritten.

**Failed attempt.** The first version delayed writes only once the pool was 95% full. The usage lags, so a fast writer had filled
the targets by then.

**Later.** A file that was larger than the free space could not be repacked. Repacks are now [recodes](../recode.md)
(`small_overwrites_of_a_file_that_is_larger_than_the_free_space_succeed`).

Overwrites also failed while a server was stopped (found by a reviewing tester, a model). The first guess, that the stop had taken the
repack's space, was wrong: with recodes they still failed. No repack was queued at all, because the garbage check waited for the
sweep of the stopped server's shard. It now omits such shards (`small_overwrites_succeed_while_a_server_is_stopped`).
