# A disk that hung after it was opened kept its server from registering

**Found by.** A model, in the source.

**How it showed.** A server with two targets waited for the metadata service, and one target's file system was frozen. The server was still
down 20 s after that service had started, and registered only after the thaw.

**Cause.** The registration writes the label of every disk, and waited for all of them. Only their opening
[had a timeout](hung_disk_blocks_server_start.md).

**Fix.** A disk that stalls for that timeout during the registration, beside a healthy one, becomes pending too. The registration starts
again without it, as after a crash at that point.

**Test.** `only_a_stalled_target_beside_a_healthy_one_ends_a_registration`. It failed when the registration ignored stalled targets.

**Cost.** The server restarts when that disk answers.
