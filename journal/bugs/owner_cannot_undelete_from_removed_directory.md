# An owner cannot undelete from another user's removed directory

**Found by.** An independent tester (a model).

**Symptom.** After another user had removed its directory, a file was invisible to its owner.

**Cause.** A removed directory was visible only to its owner and its remover.

**Fix.** From version 6, it is also visible to a user who may read and search it, if it leads to a file of that user. The search reads up to 2,048 records. In a larger tree, write permission on one of its directories suffices.

**Test.** `an_owner_reaches_a_file_through_the_removed_directories_of_another_user`.

**Cost.** A listing reads the trash below other users' removed directories.
