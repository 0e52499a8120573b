# `tier extract` made private files readable

**Found by.** An independent tester (a model).

**How it showed.** A file of mode 0644 in a directory of mode 0700 was readable by everybody afterwards.

**Cause.** New directories had mode 0755, and manifests kept the mode and owner of the first upload.

**Fix.** New directories have mode 0700. The leader updates the manifest after `chmod`, `chown` and `setfacl`.

**Test.** `new_directories_are_private_and_a_later_chmod_applies`.

**Cost.** The operator must open the directories to their users.
