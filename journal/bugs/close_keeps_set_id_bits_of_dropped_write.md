# A dropped write left set-ID bits on the file that it had changed

**Found by.** An independent tester (a model).

**Symptom.** An unprivileged write learned of a `chmod 6777` during its own retry, and was dropped. After `Client::close` the file had the user's bytes and the mode 6777.

**Cause.** The bits of a generation that the write itself had fetched were cleared only after its end. A closed client refuses that request, and a killed one never sends it.

**Fix.** Each running change registers its user with the open file. Before a mutation is sent under a layout that shows a privilege, the privileges are cleared for the registered users,
once in each generation. An append does that before it pins its generation, because it continues after its drop. Passing the user along with each mutation would be more exact, but
touches every path that builds one. With the registration, another user's concurrent write can send the request, which the running change would send anyway.

**Test.** `a_change_that_finds_new_set_id_bits_clears_them_before_its_data_is_stored` in `crates/system-tests/tests/system/cancellation.rs`.

**Cost.** Two more mutex acquisitions for each change through the library, not measured. The parallel pieces of one write can each send the metadata requests of a new generation.
