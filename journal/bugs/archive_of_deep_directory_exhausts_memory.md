# An `archive` rule over a very deep directory inflates the replicas' memory (open)

**Found by.** An independent tester (a model).

**Symptom.** A user created 512 files of one byte below 2,048 nested directories with names of 255 bytes. The rule's next run raised each replica's
peak memory by about 1 GiB, and wrote 261 MiB to the tier.

**Cause,** as read from the source. `apply_policy` calls `describe_file` for 256 files in one command (`metadata/src/namespace/policy/mod.rs`). That
builds each whole path, which the replicated migration record and the manifest then hold.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `archive_of_deep_directory_exhausts_memory`.
