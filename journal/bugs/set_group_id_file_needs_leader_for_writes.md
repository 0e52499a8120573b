# Two users' writes to a file that keeps a set-ID bit needed the leader

**Found by.** An independent tester (a model).

**Symptom.** One client had a file of mode 2666 open for two users who keep that bit. Their alternating writes failed in a metadata outage.

**Cause.** A regression of the fix of `library_write_keeps_set_user_id_bit`: the open file remembered the check of only one user.

**Fix.** It remembers every user who was checked in the latest generation.

**Test.** `alternating_users_who_keep_a_set_group_id_bit_write_without_the_leader` in `crates/system-tests/tests/system/files.rs`.

**Cost.** One entry for each such user. A user's first write in a generation of such a file still needs the leader.
