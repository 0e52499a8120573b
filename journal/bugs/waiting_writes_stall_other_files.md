# Writes without a spare domain stall other files' writes

**Found by.** An independent tester (a model).

**Symptom.** With 64 writes waiting in a degraded pool, a write to a healthy file on the same primary had not returned after 90 s.

**Cause.** Each waiting write sent its data again and again, and held that server's send credit while the primary deferred it.

**Fix.** A route says whether its write set is read-only. A write that needs credit then waits for another route without sending.

**Test.** `a_waiting_write_sends_no_data_and_so_holds_no_credit`, which failed without the fix. The reproducer's write took 3.2 s.

**Cost.** None. Writes that wait for a primary that is still fencing send as before.
