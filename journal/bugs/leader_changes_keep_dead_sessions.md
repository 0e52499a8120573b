# Frequent leader changes kept a dead session and its locks

**Found by.** An independent tester (a model).

**Symptom.** With a new leader every 4 s, a silent session never expired.

**Cause.** Each leader lowered an inherited silence to 25 s, to give the client 5 s to find it. Terms under 5 s therefore never reached the timeout of 30 s.

**Fix.** A leader keeps counting from the inherited silence and raises its own limit instead. So the next leader sees the true silence, and gives no further grace after 30 s. After the first 3 s, the silence is committed each second.

**Test.** `a_silent_session_ends_although_every_term_is_shorter_than_its_grace_period` in `crates/metadata/tests/service/sessions.rs`.

**Cost.** Up to three times as many small commits while a client is silent.
