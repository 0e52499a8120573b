# `metadata remove` could remove the healthy one of two members

**Found by.** An independent tester (a model), in the source.

**Symptom.** While a replacement catches up, it and the lost replica have one address. The command removed whichever had the lower ID.

**Cause.** It took the first match.

**Fix.** It refuses an address that several members have, and lists their IDs and states.

**Test.** `an_address_of_two_replicas_selects_neither` in `crates/stripefs/src/commands/nodes/metadata.rs`.

**Cost.** None.
