# A write kept a set-group-ID bit after `setfacl`

**Found by.** An independent tester (a model).

**How it showed.** An ACL made an open file of mode 2666 executable, and later writes left the mode 2777.

**Cause.** A change of the ACL did not [fence the writers](K32_later_privileges.md).

**Fix.** It does.

**Test.** `acl::write_clears_a_set_group_id_bit_that_an_acl_has_made_effective`.

**Cost.** The leader reads the inode once more.
