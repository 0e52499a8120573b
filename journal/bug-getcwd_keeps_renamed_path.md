# `getcwd_keeps_renamed_path` (open)

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, plain use: after another mount's `mv run run.old; mkdir run`, `getcwd` in the renamed directory keeps returning `run`, which is another directory, and later fails with `ENOENT`.

**Promise.** D2, and docs/semantics.md: "`getcwd` shows the old path until the next call that resolves a name in that directory."

**Frequency.** 2 of 2 runs. `--control` (another parent) passes. 7b16ad1 has it too.

**Cause (from the source).** crates/fuse/src/operations/moved_directories.rs:161: `find_move` returns `None` if the parent is unchanged, and `KernelEntry` has no name. A lookup of the old name unhashes the entry, so `getcwd` gives `ENOENT` until someone resolves the new name.

**Elsewhere.** A moved ancestor (seen once): in `p/q/r`, after a remote `mv p/q z/q` and a create there, `getcwd` is still `p/q/r`.

**Fix.** Not fixed.

**Test.** None yet.
