# A client on a delayed link starved beside new generations

**Found by.** An independent tester (a model).

**Symptom.** With 50 to 200 ms of delay, a mount finished no read or write while the file was truncated or migrated repeatedly.

**Cause.** Each layout was outdated before the client could use it. The pause between generations depended only on the servers.

**Fix.** A client that is refused in two generations within 16 of its round trips asks the leader to hold the generation for 8, up to 2.5 s. Truncates, time changes, sweeps and the swaps of migrations and restripes wait. A refused route counts like a refused generation, since that is how a swap shows.

The reproducer's longest call fell from 20 s to 0.6 s beside truncates. Beside migrations, with 200 ms of delay, it fell to 7.1 s, which still exceeds the limit of 5 s. A truncate waits only for the hold that it finds on arrival, so it cannot starve either.

The longest hold at the first refusal was tried too. It stopped the migrations after 0.6 s instead of 1.4 s, but the first write still took 6.9 s, against 6.5 s, and later ones up to 2.8 s. The rest is probably the round trips for new connections to the new servers.

**Test.** `truncates_and_migrations_starve_no_client_on_a_delayed_link` and `a_restripe_waits_for_the_hold_of_a_slow_client` in `crates/system-tests/tests/system/frequent_truncates.rs`.

**Cost.** Beside such a client, repeated truncates and migrations of its file take up to 2.5 s longer each.
