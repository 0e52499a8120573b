# A restarted server with a hung target never serves its others (open)

**Found by.** An independent tester (a model).

**Symptom.** The file system of one of a server's two targets stopped answering. At its next start the server registered without that target, but
stayed `SERVER_DOWN` for as long as the hang lasted. After a reboot it served the other target.

**Cause,** as read from the source. After the registration, the main task runs `delete_unused_records` (`node/src/daemon/counter_record.rs`). That
calls `try_exists` on the directory of every earlier counter record, including the hung one.

**Open:** no fix attempted yet.

**Test.** The expected-failure test `hung_target_blocks_server_restart`.
