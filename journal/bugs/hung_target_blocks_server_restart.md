# A restarted server with a hung target never serves its others

**Found by.** An independent tester (a model).

**Symptom.** The file system of one of a server's two targets stopped answering. At its next start the server registered without that target, but
stayed `SERVER_DOWN` for as long as the hang lasted. After a reboot it served the other target.

**Cause.** After the registration, the main task runs `delete_unused_records` (`node/src/daemon/counter_record.rs`). That
calls `try_exists` on the directory of every earlier counter record, including the hung one.

**Fix.** The server's own targets are not looked up, and the others on a thread of their own. The targets that share a file system are counted from the results of the
first step, since each target's thread had asked all the others too.

**Test.** `the_lookup_of_a_hung_directory_does_not_block_the_caller`. It covers only that lookup, not a whole restart, and `targets_share_only_their_own_file_system` no longer looks up real devices.

**Cost.** None.
