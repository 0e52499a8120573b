# Concurrent `undelete` commands stall all changes (open)

**Found by.** An independent tester (a model).

**Symptom.** A user recovered 40 trees of 7,168 files with one command each. Another mount's calls took up to 12.5 s, against 0.6 s if the commands
ran one after another.

**Cause,** as read from the source. The leader admits 2,048 changes at once, whatever their size (`metadata/src/service/leader.rs`). An `Undelete` has
up to 224 files, and the thread that applies them recovers about 20,000 a second. So the backlog is behind the fair queue.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `parallel_undeletes_stall_all_clients`.
