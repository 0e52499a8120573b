# Writes hung when a link dropped large packets

**Found by.** An independent tester (a model).

**How it showed.** With an MTU mismatch at a backup's server, a write waited for as long as the fault lasted, with `health: ok`.

**Cause.** The member answered the small confirmations on the control connection, so it never counted as silent. The data connection timed
out again and again, but it carried only messages, whose loss nobody reports.

**Fix.** With the probe of a member that is behind, the primary sends a call on the data connection. If that fails by a timeout, it reports
the member as unreachable. A limit on the time without progress would also have failed over members that are only overloaded.

**Tests.** `a_backup_that_answers_but_receives_no_data_is_replaced`.

**Cost.** One small call at a time for each member that is over 0.2 s behind.

**Not fixed.** A reviewer (a model) put the fault at the primary. The check always blames the member, so a write took 7 to 8 s. Reads of a
file that is being filled hang for as long as its primary's link to the frozen replicas has the fault, because nothing moves that primary.
