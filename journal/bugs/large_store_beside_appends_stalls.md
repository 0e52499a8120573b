# `msync` of a large store took 14 to 26 s

**Found by** an independent tester (a model), with a random load on busy CPUs. 0.5.0 has it too.

**Symptom.** One thread stored up to 800 KiB, of which one or two bytes in eight changed, while another mount ran `utimes` in a loop. `msync` took 25.9 s without a fault, and at most 0.09 s without the `utimes`.
The appends, the code and `sendfile` in the first report were not the cause.

**Cause.** Each `utimes` starts a generation. A write-back counted that refusal as a conflict, and split its merged write eightfold. The longer pass then met another generation, down to one request for each of 90,000 runs.

**Fix.** A new generation splits nothing. The client asks the leader to hold the next one for long enough. The slowest call of that load then took 0.6 s.

**Test.** `page_leases::new_generations_do_not_split_a_merged_write_back` and `frequent_generations_do_not_starve_a_merged_write_back`.

**Cost.** The other mount's `utimes` or truncate can wait for that hold, at most 2.5 s.
