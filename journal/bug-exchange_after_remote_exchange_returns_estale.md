# An exchange of two open directories fails after another mount's exchange (open)

**Found by.** An independent tester (a model).

**How it showed.** `RENAME_EXCHANGE` gave `ESTALE` in 20 of 20 rounds, without any concurrent call. 0.3.0 does so too.

**Cause (from the source).** The kernel must move both entries. Each attempt fails at its first such lookup, the mount moves that entry, and the kernel repeats the call only once.

**Fix.** Not attempted, for lack of time.

**Test.** The expected-failure test `exchange_after_remote_exchange_returns_estale`.
