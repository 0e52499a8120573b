# `slow_intact_stripe_gives_eio`

**Found by.** `a_damaged_file_gets_its_exact_size_when_its_servers_return`, in one of three runs under CPU load.

**How it showed.** Right after a metadata restore, a read of an intact stripe of a damaged file failed with `EIO`.

**Cause.** If a layout was not in effect after 1 s, `describe_blocker` blamed any lost object, although a sealed file does not wait for those.

**Fix.** Such a read is answered with `Unavailable`, so the client repeats it.

**Test.** `a_read_of_a_damaged_file_waits_for_the_server_of_an_intact_stripe`

**Cost.** The read waits while an intact stripe has not activated, as for any file.
