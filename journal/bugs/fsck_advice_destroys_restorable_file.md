# `fsck` recommended a repair that destroyed what a repeated restore needed

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a restore without two servers, `fsck` listed a file's shards as orphaned and advised `--repair`, which deleted them. The repeated restore left the file `damaged`.

**Cause.** Only the automatic collection honoured `LAST_RETAINED_REPLICA`. `server safe-to-destroy` and `server remove` counted only referenced replicas, so they also accepted a drained
server with retained shards, and the very servers that the restore had lacked. Those were also told to return with empty disks.

**Fix.** The leader deletes no retained replica, for any client. `fsck` lists them as `retained`, without an error or advice. The two server commands refuse, `drain --wait` warns, and a returning server is told to keep its disks.
`fsck --repair --discard-retained` ends the retention with a command that deletes the row, so that these checks have an end too.

**Test.** `only_an_explicit_flag_gives_up_what_a_repetition_needs`.

**Cost.** The leftovers of a restore need the flag, and version 6. Until then, the removal of a dead server needs `--force`. `--repair` refuses a leader of 0.5.0.
