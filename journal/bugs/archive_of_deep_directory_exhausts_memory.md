# An `archive` rule over a very deep directory inflates the replicas' memory

**Found by.** An independent tester (a model).

**Symptom.** A user created 512 files of one byte below 2,048 nested directories with names of 255 bytes. The rule's next run raised each replica's
peak memory by about 1 GiB, and wrote 261 MiB to the tier.

**Cause.** `apply_policy` calls `describe_file` for 256 files in one command (`metadata/src/namespace/policy/mod.rs`). That
builds each whole path, which the replicated migration record and the manifest then hold.

**Fix.** From the finalization on, a path above 16 KiB [keeps its first 8 KiB and its name](../deep-trees.md). A command reads each ancestor once.
The replicas grew by 34 MiB instead of 1,218 MiB.

**Test.** `a_long_path_of_an_archive_copy_keeps_its_start_and_its_name`.

**Cost.** `tier extract` reaches such a file only with `--copy`.
