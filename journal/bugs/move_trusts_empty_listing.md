# A move of the tier trusted an empty listing of the old one

**Found by** an independent tester (a model), in [the fix for incomplete mirrors](move_accepts_incomplete_mirror.md).

**Symptom.** `tier configure` accepted a mirror that lacked a chunk while the old S3 service listed nothing. The released file gave `EIO`.

**Cause.** Only the two listings were compared.

**Fix.** Each chunk of the manifest that both listings lack is read from the old tier.

**Cost.** One more read of the manifest for each copy that the mirror has only in part or in cold storage.

**Test.** `a_mirror_in_glacier_is_accepted_only_with_all_chunks`.
