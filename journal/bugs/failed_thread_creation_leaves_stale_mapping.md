# A failed thread creation left a mapping stale

**Found by** an independent tester (a model).

**Symptom.** While the worker could start no thread, another mount's write returned. A mapping kept the old bytes afterwards.

**Cause.** A failed invalidation was only logged, so its recall was acknowledged. So was a recall after most errors of an update.

**Fix.** The creation of a thread, an invalidation, a lock call and an update are repeated. Without an acknowledgement, the writer waits for the lease's end.

**Test.** `isolated_thread::tests::thread_starts_once_the_limit_permits_it`.
