# An unlock of a leased file loses an AIO read into its mapping (open)

**Found by.** An independent tester (a model).

**How it showed.** A process with an `F_SETLEASE` write lease released a lock during an AIO read into that file's mapping, which kept its old bytes. 0.3.0 has it too.

**Cause (from the source).** The lease [makes the mount's own open fail](own_open_breaks_file_lease.md), so the mount invalidates the pages, also pinned ones.

**Fix.** None is known. This is another trigger of [the loss of reads into mappings](read_into_mapping_loses_data.md).

**Test.** `asynchronous_read_into_mapping_is_lost` shows that loss with another trigger.
