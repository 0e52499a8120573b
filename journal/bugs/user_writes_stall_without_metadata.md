# Each write of a user took 2 s without a metadata majority

**Found by.** An independent tester (a model).

**How it showed.** After a migration, for the whole outage. No release had this bug.

**Cause.** The [query of privileges](K32_later_privileges.md) timed out before and after every write.

**Fix.** A write queries them only if its layout shows that the file has any.

**Test.** `permissions::user_keeps_writing_in_a_new_generation_without_the_metadata_service`.

**Cost.** None.
