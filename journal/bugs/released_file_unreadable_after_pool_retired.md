# Released files were unreadable where no write could be placed

**Found by.** An independent tester (a model).

**How it showed.** Reads hung after the pool was retired, after it shrank below the code
(`released_coded_file_unreadable_after_drain`), and with one server of two down (`released_file_unreadable_without_spare_domain`,
`ok_to_stop_ignores_released_files`).

**Cause.** A read needs the objects of a restore, and they were placed under the conditions of a write.

**Fix.** A restore drops a code that its pool cannot hold, then accepts one copy, and at last any pool. A write set that is too
small commits only the backing and then becomes read-only. The file is not unsealed before that, so no write is acknowledged on
one disk.

**Test.** `a_released_file_is_readable_with_one_server_while_its_writes_wait`,
`a_released_file_is_readable_after_its_pool_has_shrunk_or_is_retired`.

**Cost.** None.
