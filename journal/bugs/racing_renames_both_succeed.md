# Two concurrent renames of one name both returned 0

**Found by.** An independent tester (a model).

**How it showed.** Two mounts called `rename("job", "job.claimed")` at once, and both succeeded for 140 of 2,000 jobs. After the fix, none did.

**Cause.** The kernel looks up the source and then the target. If the other mount's rename falls between them, both have the same file. The kernel takes them for hard links, and returns 0 without a request.

**Fix.** The kernel checks a directory's permissions before every lookup, except between these two. So the mount recognizes them as one thread's lookups without an attribute request in between.
If they have the same file, and the source is not still another hard link of it, the second fails with `ESTALE`. The kernel then repeats the call.

**What remains.** The kernel repeats a call only once, so a second such race returns `ESTALE`, without any change. With three mounts in tight loops on the same names,
46 of 2,049 exchanges and 3 of 1,119 renames got that error.

Callers outside the mount's PID namespace have no thread ID, so their lookups fail with `EPERM`. Refusing only their renames would not do: the false success sends no `RENAME`.
`allow_uninspectable` admits them with the bug (`renames_outside_pid_namespace_both_succeed`). So does a mount that 0.4.0 has created, whose running jobs must survive a new worker.

**Failed attempts for callers without a thread ID.** In that case's run without a change, both renames succeeded for 5 of 1,000 jobs.

| Attempt | Result |
|---|---|
| Treat all such callers as one thread | 4 of 1,000, because another caller's attribute request hides the pair of lookups |
| Record each file's latest name, and give `ESTALE` when such a caller finds it under another one that is no hard link | 0 of 1,000, but without any concurrency, listing `a2/b2` failed with `ESTALE` after another mount had renamed both components |

No rule can be exact without a thread ID. A `rename` beside another caller's `stat` of the directory sends `GETATTR`, `LOOKUP` of the old name, `GETATTR` and `LOOKUP` of the new one. So do two `stat` calls on those names.
The last lookup must fail for the `rename`, and `ESTALE` for a `stat` uses up the kernel's one repetition, as in the second attempt.

**Test.** `moved_directories::one_of_two_concurrent_renames_of_a_name_succeeds`, `only_lookups_of_one_thread_without_a_permission_check_belong_to_a_rename`, `uninspectable::process_outside_the_pid_namespace_is_refused_by_default`.

**Cost.** The mount keeps two names for each of up to 16,384 threads.
