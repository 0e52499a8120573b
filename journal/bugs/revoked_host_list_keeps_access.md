# `credential revoke` reported success for a list that it had read as one name

**Found by** an independent tester (a model).

**Symptom.** `credential revoke 'c0 c1'`, or a list with CRLF, exited with 0, and both machines kept their access. So did `C1` and `c1.example.org`.

**Cause.** Only a bracket or a comma made an argument a host list, and the cluster has no list of issued credentials to check a name against.

**Fix.** A line end or a byte order mark makes it a list too. With only a space or `#` it is refused as ambiguous, and `--name` takes one literal name.
The first fix split such an argument, and a second tester showed that the credential `ops team` then kept its access. The command names what no session has, and fails if such a name differs only in case or domain from one in use.
It revokes first: a refusal would block the revocation of a stolen credential that has a similar name.

**Test.** `setup::revocation_reads_a_host_list_and_reports_a_similar_name_that_keeps_its_access`.
