# A preempted `fchmod` undid a remote extension

**Found by** an independent tester (a model).

**Symptom.** Loads got `SIGBUS` and stores were lost despite `msync`, after another mount's extension had returned.

**Cause.** The update waited only 100 ms for the forced reply, which then restored the old size.

**Fix.** An update waits for evidence, for any time. See invariant 2 of [unapplied replies](../unapplied-replies.md).

**Test.** `update_waits_for_a_forced_reply_for_any_time`, `late_replies::late_reply_to_a_chmod_undoes_no_remote_extension`.

**Cost.** A caller without a CPU delays other mounts' changes of the size, each by at most one lease.
