# A write kept a set-user-ID bit during a failover

**Found by.** An independent tester (a model).

**How it showed.** With the leader paused, the mode stayed 4755, with the writer's content.

**Cause.** The mount queried the privileges in every generation, and took a timeout for their absence, so that writes continued in an outage.

**Fix.** The layout tells whether there are any, and only then does a write wait for the metadata service; see [K32_later_privileges.md](K32_later_privileges.md).

**Test.** `permissions::write_to_a_set_user_id_file_waits_for_the_metadata_service`.

**Cost.** Such a write waits for the whole outage.
