# `getcwd` kept the old path after a rename on another mount (fixed in part)

**Found by.** An independent tester (a model).

**How it showed.** Wrong answer, plain use: after another mount's `mv run run.old; mkdir run`, `getcwd` in the renamed directory keeps returning `run`, which is another directory, and later fails with `ENOENT`.

**Promise.** D2, and docs/user/semantics.md: "`getcwd` shows the old path until the next call that resolves a name in that directory."

**Frequency.** 2 of 2 runs. `--control` (another parent) passes. 7b16ad1 has it too.

**Cause (from the source).** `find_move` returned `None` if the parent was unchanged, and `KernelEntry` had no name. A lookup of the old name unhashes the entry, so `getcwd` gives `ENOENT` until someone resolves the new name.

**Elsewhere.** A moved ancestor (seen once): in `p/q/r`, after a remote `mv p/q z/q` and a create there, `getcwd` is still `p/q/r`.

**Fix.** The mount also records the name of each directory's entry. If the change time is new, it looks that name up, and moves the entry unless the name still leads to the directory.

**What remains.** `getcwd` sends no request, so it follows only after a call that checks the renamed directory's permissions. A call in a subdirectory checks no ancestor.

**Failed attempt.** Each attribute request also checked all recorded ancestors. `getcwd` was then right after a `mkdir` in the working directory, but still wrong directly after the rename.
With leases, a `stat` at depth 12 was no slower. By the source, each ancestor without a lease adds a metadata request to every later component, so this partial fix was not kept.

No complete fix exists within FUSE. `getcwd` calls `d_unlinked` and `prepend_path`, which copies each cached entry's `d_name` and calls no file system (`fs/d_path.c` at Linux commit 008673ff74a5).
A rename would thus have to wait until every mount that caches the directory has moved its entry, including a paused or cut-off one.

**Cost.** The name of each directory that the kernel caches, and one listing of the parent after a rename.

**Test.** `moved_directories::working_directory_follows_a_rename_within_its_parent`.

**Evidence from the source of Linux 7.3-rc7.** The `getcwd` system call (`fs/d_path.c`) runs wholly under `rcu_read_lock`, and only follows the cached `d_parent` and `d_name`. No file system can
be asked there, so NFS returns the old path too. The 0 in an entry's timeout has no effect, because the call revalidates nothing.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `getcwd` calls only `d_unlinked` and `prepend_path`, under `rcu_read_lock`.

**Open.** The expected-failure test `getcwd_keeps_renamed_ancestor` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
