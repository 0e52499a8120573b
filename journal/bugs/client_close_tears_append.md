# `Client::close` tore an append

**Found by.** An independent tester (a model).

**Symptom.** After `close`, the file held 64 KiB of a 64 MiB record. The rest appeared with another client's append.

**Cause.** The closed client refused the next step of the overflow's copy.

**Fix.** See [the dropped truncate](dropped_truncate_lands_after_close.md), which had the same cause.

**Test.** In `crates/system-tests/tests/system/cancellation.rs`: `closing_the_client_completes_an_append_across_stripe_units`.

**Cost.** `close` waits for the append.
