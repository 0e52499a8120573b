# `credential revoke` stopped servers with another name

**Found by.** An independent tester (a model).

**Symptom.** Revoking the credential of servers that were started with `--name` succeeded, and took them down. Revoking such a server's own name reported success, and changed nothing.

**Cause.** The command compared the names with those of the servers, and the cluster did not record their credentials.

**Fix.** The leader commits the credential name of each registration, so it also knows it for a server that is down. It refuses to revoke that of a server that is not removed. Revoking a server's name fails with the name of its credential, if that differs and stays valid.

**Test.** `a_revocation_checks_the_credentials_of_the_servers` in `crates/system-tests/tests/system/capabilities.rs`.

**Cost.** One table and one command.
