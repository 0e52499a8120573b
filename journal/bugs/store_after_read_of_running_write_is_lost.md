# A store was lost after `pread` had seen another mount's running write

**Found by** an independent tester (a model). 0.5.0 has it too.

**Symptom.** A program saw a flag with `pread`, and cleared it through a mapping. The flag stayed set despite `msync`, in 183 of 1,425 rounds.

**Cause.** A load had filled the page between the recall before the write's commit and the one after it. The store equalled that stale page's copy, so the write-back omitted it.

**Fix.** Before its reply, a direct read drops the pages whose copies differ from its data, and those that are being filled.

**Test.** `mappings::store_of_the_old_value_after_a_read_of_a_running_write_is_kept`. The reproducer lost 0 of 818 rounds.

**Cost.** A read compares its data with the copies in its range, which exist only for pages that were read beside an `O_RDWR` descriptor. It was not measured.

**What remains.** A program can also learn of a running write from a read on another mount, or from a copy by `copy_file_range`. [A fill now waits](store_after_indirect_read_is_lost.md) for running writes. This comparison still covers write-backs and appends.
