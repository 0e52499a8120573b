# A client on a delayed link starved beside new generations

**Found by.** An independent tester (a model).

**Symptom.** With 50 to 200 ms of delay, a mount finished no read or write while the file was truncated or migrated repeatedly.

**Cause.** Each layout was outdated before the client could use it. The pause between generations depended only on the servers.

**Fix.** A client that is refused in two generations within 16 of its round trips asks the leader to hold the generation for 8, up to 2.5 s. Truncates, time changes and the swaps of migrations wait; restripes and sweeps do not yet. A refused route counts like a refused generation, since that is how a swap shows.

The reproducer's longest call fell from 20 s to 0.6 s beside truncates. Beside migrations, with 200 ms of delay, it fell to 7.1 s, which still exceeds the limit of 5 s. A truncate waits only for the hold that it finds on arrival, so it cannot starve either.

**Test.** `truncates_and_migrations_starve_no_client_on_a_delayed_link` in `crates/client/tests/system/frequent_truncates.rs`.

**Cost.** Beside such a client, repeated truncates and migrations of its file take up to 2.5 s longer each.
