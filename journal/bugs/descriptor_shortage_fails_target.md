# A lack of descriptors still fails a healthy target

**Found by.** An independent tester (a model), in a check of [an earlier fix](import_reads_exhaust_server_descriptors.md).

**Symptom.** A storage server had no free descriptor for 15 s, beside writes that replaced files. In five of six runs its target failed with `Too many open files`,
and stayed failed after the shortage. All files kept their content.

**Cause.** Only `create_file` and `open_direct_file` (`engine/src/disk/files.rs`) wait for a descriptor. `open_file`, `read_direct` and `list_names` do not. In two traces, the
`openat` of an existing segment got `EMFILE` while the creation of another waited. That fits `remove_last_segment` (`engine/src/disk/log/segments.rs`). By the source,
`engine/src/disk/space/reclamation.rs` propagates the error too.

**Open.** No fix was tried. Those three functions could wait in the same loop.

**Test.** The expected failure `descriptor_shortage_fails_target`.
