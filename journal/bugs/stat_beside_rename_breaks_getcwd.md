# A `stat` beside a rename on the same mount makes `getcwd` fail

**Found by.** An independent tester (a model).

**Symptom.** While another process called `stat` on a working directory's old name, `getcwd` gave `ENOENT` after 7 to 10% of its renames. 0.3.0 has the bug too.

**Cause (inferred).** The kernel revalidates the old name without the parent's lock. After the mount's `ENOENT` it unhashes the entry, which has moved to the new name meanwhile.

**Fix.** None was built. The mount cannot order the two threads once they have their replies. Answering with the old entry would show a name that other mounts already find removed,
and would miss a lookup that the mount reads after the rename's reply.

**Evidence from the source of Linux 7.3-rc7.** `lookup_fast` (`fs/namei.c`) calls `d_revalidate` without the parent's lock, and then `d_invalidate` on the same entry if the result is 0. It does not check
whether a rename has moved the entry between the two. `getcwd` gives `ENOENT` for an unhashed entry (`d_unlinked` in `fs/d_path.c`). Every file system that revalidates a name at its server has that race.
An error other than `ENOENT` would keep the entry, but would be a wrong answer to the `stat`.

**Confirmed.** An independent reader (a model) checked in Linux 6.12 that `lookup_fast` calls `d_invalidate` after a failed `d_revalidate` without a lock or a second look at the name, and that `getcwd` then gives `ENOENT`.

**Open.** The expected-failure test `stat_beside_rename_breaks_getcwd` shows it. No byte that was written or synced is affected, and [semantics.md](../../docs/user/semantics.md) describes the behaviour.
