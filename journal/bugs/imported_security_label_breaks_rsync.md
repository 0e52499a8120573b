# An imported SELinux label breaks rsync

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `listxattr` returned `security.selinux` for imported files, but `getxattr` refused it, so `rsync -X` failed.

**Cause.** The importer and the mount had separate lists of the stored attributes.

**Fix.** Both use `is_stored_attribute`. The mount also omits a label that is already stored.

**Test.** `a_security_label_is_counted_and_skipped` and `a_stored_security_label_is_not_listed`.
