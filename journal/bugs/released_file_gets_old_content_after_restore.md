# A restore ordered copies by a time that users set

**Found by.** An independent tester (a model).

**How it showed.** After `touch -r` and a release while one server was down, intact files were `outdated` or `damaged`.

**Cause.** The replica's write time was compared with the manifest's modification time.

**Fix.** Only generations and copy IDs order them.

**Test.** `a_released_copy_replaces_the_replica_of_a_server_that_was_down`.

**Cost.** None.
