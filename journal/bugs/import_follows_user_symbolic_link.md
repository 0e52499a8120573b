# A pass follows a user's symbolic link

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A user exchanged own directories with symbolic links during a pass, and got another user's private files in them.

**Cause.** The pass resolved an absolute path for each listing, description and extended attribute.

**Fix.** It opens each directory without following links, and compares its device, inode number, owner, group and mode with the description that it has
imported. Each entry is opened once, relative to that descriptor.

**Test.** `a_directory_that_is_replaced_during_a_pass_is_not_listed`, and the tests of `posix.rs`.

**Cost.** Three more system calls for each name. The command needs `/proc`.
