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

**What remains.** The metadata service refuses a squashed root a name in a directory with mode 0700, after the kernel has admitted it. On 6.12, one such `stat` of `home/job` made the owner's open descriptor
of that directory show `(deleted)` in `/proc`. By the source, `getcwd` then fails until the owner resolves the path again, and the mounts below it are detached. No fix was built: `ENOMEM` would replace the `EACCES` that root's
programs expect, and a success would let them pass the directory. By the source, the `EAGAIN` of a soft mount has the same effect.
