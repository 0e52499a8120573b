# One open file makes `ok-to-stop` approve a stop (open)

**Found by** an independent tester (a model), in [the fix of a false refusal](ok_to_stop_ignores_shards.md).

**Symptom.** The others had room for two of a server's three replicas. `ok-to-stop` refused while all files were closed, and agreed while one was open. The stop itself was not run.

**Cause.** Sealed and unsealed files have separate sums, because the size of an unsealed one is a mean that includes the sealed ones.

**Not tried.** Asking the primaries for the sizes of unsealed files would permit one sum. The separate sums stay, because one sum refused rolling restarts in ordinary use, and 0.5.0 has no such check.

**Test.** The expected failure `open_file_lifts_stop_refusal`.
