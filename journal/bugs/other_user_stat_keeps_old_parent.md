# Another user's `stat` kept a moved directory's old parent

**Found by.** An independent tester (a model).

**Symptom.** After a squashed root's `stat /proc/PID/cwd`, the owner's `../result` landed in the old parent.

**Cause.** `check_parent` recorded the entry as checked even after `EACCES`.

**Fix.** It records nothing if the search for the new path fails or times out, so the next request repeats that search.

**Test.** `moved_directories::parent_follows_a_rename_after_a_stat_by_a_user_without_search_permission`, which failed without the fix.

**Cost.** Two lookups for each `stat` by such a user, until another call has moved the entry. The search and the move now have a timeout of 1 s each.
