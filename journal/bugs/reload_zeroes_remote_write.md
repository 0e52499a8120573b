# Reloads made a write-back zero another mount's write

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** With a reload every 1.6 s, 30 ms of delay and overloaded CPUs, whole writes became zeros on the servers: 6 files in 3 of 6 runs.

**Cause.** A call of a refresh sets the size, waits for the last page, and then zeroes it. That call outlives its worker, and the next worker filled the page with later bytes and raised the size.
A trace counted about 3,000 unfinished calls in a run, for some of which only the drop of the page remained.

**Fix.** Such a call has a persistent record. The next worker treats it as its own until the call's thread has exited.

**A wrong guess.** A refresh from an unknown size had no growth, so the kernel could zero the old last page. A notification now raises that size first, but with only that change 2 files still had zeros in one of three runs.

**Test.** `blocked_pages::refresh_of_a_killed_worker_zeroes_no_remote_write`, which failed in 4 of 8 runs without the fix, and in 0 of 54 with it. The reproducer had no zeros in 6 runs.
No test covers the notification alone.

**Cost.** One record for each refresh that changes the size of a file with pages.
