# Reads waited for the paused source of a moving shard

**Found by.** An independent tester (a model).

**How it showed.** One `pread` of 48 MiB took 33 s, long after the server was marked down.

**Cause.** Only a shard's location could be avoided. A call that failed after a hedge had ended its read was not recorded either.

**Fix.** The routes also say whether a needed source is unavailable. A reader avoids a source whose call has failed, also after a hedge, or
has been waiting for 1 s.

**Tests.** `reads_avoid_the_silent_source_of_a_moving_shard`.

**Cost.** Such reads decode.
