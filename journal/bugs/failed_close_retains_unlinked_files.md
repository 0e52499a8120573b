# A failed close of an expired session kept its unlinked files

**Found by.** A model that read the source.

**How it showed.** In the test, a client's session expired while it had an unlinked file open. The file still existed after the client had reconnected and closed it.

**Cause.** The leader keeps an expired session's open files until `CloseSession`, or for a day. The client sent that request once and dropped its error.

**Fix.** It repeats the request after a retryable error until the client is closed or dropped, and logs any other error.

**Test.** `a_failed_close_of_an_expired_session_is_repeated`.

**Cost.** None.
