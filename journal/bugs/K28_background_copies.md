# Background copies stall writes on saturated links

**Fixed for congested links** by [pacing, and by withdrawing voided fragments](../background-admission.md#class-weights-for-links-and-cpus). The slowest write of that load now takes 4.5 to 4.9 s.

**Found by.** [The runs on 62 servers](../one-core-servers.md#open-class-weights-for-links-and-cpus), which also have the attempts.

**How it showed.** Six servers had links of 50 Mbit/s, and 52 threads wrote 1 MiB each, in at most 2.5 s. While their file was restriped and migrated, they
finished 28% fewer writes, in up to 6.4 s. Restripes of 48 other files cost 42%, and a write took 5.5 s.

**Cause.** Class weights applied only to disks, and TCP divides a link by connection. A client also sent the fragments that a restripe had voided.

**Test.** `a_class_with_many_senders_gets_only_its_share_of_a_saturated_link` and `fragments_that_a_new_generation_has_fenced_are_withdrawn`. No test has the CPUs as the limit.
