# An S3 refusal put the session token into logs

**Found by** an independent tester (a model).

**Symptom.** `SignatureDoesNotMatch` repeats the request in hexadecimal. The token then appeared in logs, in `status`, and in an ordinary user's `archive-state`.

**Cause.** Errors had the reply's whole body, and only literal occurrences of the keys were replaced.

**Fix.** The HTTP client drops the body of a refusal, except for its alphanumeric `Code`, before `object_store` sees it. Keeping `Message` was rejected, since a gateway may repeat the request there. Errors are cut at 1,024 characters.

**Test.** `an_error_has_the_code_of_a_refusal_and_none_of_its_text`.

**Cost.** Errors lack the service's explanation and its request ID.
