# A refused lookup detached the mounts below a directory (fixed in part)

**Found by.** An independent tester (a model), in the kernel's source.

**Symptom.** On Debian's 6.12, one `stat` from outside the mount's PID namespace unmounted a tmpfs below the directory that it named. The kernel of CI, a build of 7.3.0, keeps the entry.

**Cause.** `fuse_dentry_revalidate` (`fs/fuse/dir.c`) takes every error except `ENOMEM` and `EINTR` for an outdated entry. `d_invalidate` then unhashes the entry, which makes `getcwd` fail, and detaches the mounts below it.
The unreleased [refusal of such callers](racing_renames_both_succeed.md) gave `EPERM`.

**Fix.** Once the kernel may have a directory's entry, the refusal is `ENOMEM`. A mount that only such callers use still gives `EPERM`, until its worker is replaced.

| Option, compared on paper | Why not |
|---|---|
| `EINTR` | Programs repeat the call without a limit. |
| Answer the lookups of cached entries | A new worker does not know them, and `rename` and `rmdir` would have their race again. |
| Refuse the permission check before the lookup | It is the same request as a `stat` of the mount point. |

**Test.** `uninspectable::refused_process_detaches_no_submount`. Without the fix, the tmpfs was gone on 6.12.

## A squashed root

The metadata service refuses a squashed root a name in a directory with mode 0700, after the kernel has admitted it. On 6.12, one such `stat` of `home/job` made the owner's open descriptor
of that directory show `(deleted)` in `/proc`. Only three replies keep an entry: `EINTR`, `ENOMEM` in place of the `EACCES` that root's programs expect, and a success.

**Fix.** If the kernel may have the directory's entry, the lookup succeeds, and the thread's attribute request for that directory gets the `EACCES`. The kernel sends it for `stat`, and before it opens or searches
the directory. The mount resolves the name as the parent's owner, its group or an entry of its ACL, because a new worker does not know the names of the kernel's entries.

**Test.** `permissions::refused_lookup_of_a_squashed_root_keeps_the_working_directory`. Without the fix, the descriptor showed `(deleted)` on 6.12.117.

**The first version admitted root.** It deferred the refusal of every call, on the wrong guess that calls without that request learn only that the directory exists. An independent tester (a model) found two ways in, which 0.4.0 lacks:

| Trigger | Effect | Fix |
|---|---|---|
| An open with `O_PATH` sends no attribute request, and the thread's next request ends the refusal | Root listed the directory, and read and unlinked a file in it. `cp` wrote into it. `listxattr`, `utime` and `statx` with `AT_STATX_DONT_SYNC` succeeded too. | The refusal is deferred only if `/proc` shows a call that must send another request. |
| The worker dies between the two requests | Six readers read a private file 29 times in 36 crashes. | The refusal is a persistent record until the reply. No read succeeded in 36 crashes and 36 reloads. |

Their tests are `permissions::squashed_root_cannot_use_a_cached_directory_without_an_attribute_request` and `permissions::refusal_of_a_squashed_root_survives_a_crash_of_the_worker`.

**Cost.** By the source, root enters a file system that is mounted on such a directory. Its other calls still drop the entry: `ENOMEM` would keep it, but would be a wrong error on every kernel.

**Failed attempt for other files.** A build did the same for every kind of file. But `link` requests no attributes of its source, so root linked a file of a private directory into a public one
(`permissions::squashed_root_cannot_link_a_file_of_a_private_directory`).

**What remains.** By the source, a refused lookup of such a file makes its descriptors show `(deleted)`, and detaches a bind mount on it. A directory's entry is still dropped after the `EAGAIN` of a soft mount,
and if the caller has no thread ID, or is another user with `CAP_DAC_OVERRIDE` or `CAP_DAC_READ_SEARCH`.
