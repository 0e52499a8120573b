# A redirect sent the session token to another host

**Found by** an independent tester (a model).

**Symptom.** After a 307, servers sent the request and its token to the other host, and took its 404 for a missing object.

**Cause.** The client of `object_store` follows redirects, and has no option against that.

**Fix.** The tier builds its own `reqwest` client, which follows none. A redirect counts as an outage, and the error names the host.

**Test.** `a_redirect_is_reported_and_not_followed`.

**Cost.** A gateway that redirects reads no longer works. The client no longer shuffles an endpoint's addresses.
