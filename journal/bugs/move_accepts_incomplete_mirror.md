# A move accepted a mirror that lacked chunks which the old tier had

**Found by.** An independent tester (a model).

**Symptom.** The mirror lacked two chunks of a released file. `tier configure` exited with 0 if the old tier lacked a third one, or if the mirror was in Glacier. Reads then gave `EIO`.

**Cause.** The check compared whole copies, so one bad chunk made a copy "missing in both". It also counted a cold manifest as a complete copy.

**Fix.** For each copy that is incomplete or cold in the new location, a storage server compares the listings of both, and refuses if only the old one has a chunk or a usable manifest.

**Tests.** `a_mirror_that_lacks_a_chunk_is_refused_although_the_old_tier_lacks_another`, `a_mirror_in_glacier_is_accepted_only_with_all_chunks`.

**Cost.** One new request, `FindOmittedCopy`. A move to Glacier needs the old location, with its marker, to answer.
