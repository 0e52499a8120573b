# `readdir` failed after a `chmod` of the open directory

**Found by.** An independent tester (a model).

**How it showed.** `EACCES` on a descriptor that was opened with read permission. Squashed root could open a directory that it could not list.

**Cause.** The metadata service keeps no state for open directories, and checked the mode for each page.

**Fix.** Each page has a signed permit, which replaces the read permission. `opendir` takes it from a cached first page, or else requests one entry. An unsigned flag would have let any client credential list the directories of root.

**Test.** `permissions::read_permission_of_a_directory_is_checked_only_at_its_open`.

**Cost.** One round trip to the metadata service for the `opendir` of a directory whose listing is not cached.
