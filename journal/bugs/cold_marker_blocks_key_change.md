# A marker in Glacier blocked `tier configure`

**Found by** an independent tester (a model).

**Symptom.** A lifecycle rule had moved the archive's marker to cold storage. `tier configure` then refused new keys.

**Fix.** `InvalidObjectState` shows that the key exists, and the key has the archive's ID. Every write now reads the marker, so this also keeps uploads working.

**Test.** `an_object_in_glacier_refuses_a_release_and_fails_a_read_with_its_cause`.
